# A scanner from which its whole region keeps certificates is slower by over half

The longest scan took 44.7 ms against 27.7, and the limit is 41.5. It is cured, since [a poll now stands in for the certificate](../poll-for-certificate.md). The test is `withheld_certificates_slow_a_scanner_by_less_than_half`.

**Cause.** In the test, 24 of 49 members send the scanner no certificate, which is more than f. The rest are in the other region, 20 ms away and back. A quorum needs votes of the scanner's region, which must
cross to a far collector and return as a certificate. That is up to one round trip more, and no timer is in it. The test beside it holds the scan to that.

**Why no fix was made at first.** Only the votes themselves can come sooner. The scanner would have to collect, and no voter can tell a scanner that needs that from one that says so. All 199 liars of 600 could then have each vote sent 50 times as often, in every round, to save one site 17 ms.
This was reckoned, and not run.
