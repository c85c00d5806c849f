# Quicker scans and acknowledgments at followers

## The questions for the fleet

The [last runs](followers-on-600-sites.md) missed their aims, and had no log. The tails come from machines that other tenants pause, which one machine does not have, and a view's bytes need all 600 sites.

1. Which stage makes a scan's and an acknowledgment's p99, and which of a dozen switches shortens it?
2. What do 40 lying voters and 100 lying followers cost, with and without a cap on followers' values? What do random values cost?
