# The alert for a lost quorum fired at exactly half

**Found by** a model tester.

**How it showed.** Two of the tutorial's four scraped sites raised it, in a fleet that tolerates five faults. The manual says that it takes most.

**Cause.** The rule compared with `<=`.

**Fix.** It takes fewer than half ready. If a quorum is really lost, the rest are not ready either.

**Test.** `half of the scraped sites are down` in `deploy/alerts_test.yml`.

**Cost.** None.
