# Lying feeds

**Decision.** A follower times only its upstream's rivals, never the upstream. A voter keeps its budgets for the followers that rank it highest. [The manual](../docs/followers.md#liars-and-outages) has the rules.
