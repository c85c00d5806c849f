# No critical alert fired when every node was down

**Found by** a model tester, with `promtool`. With all seven sites down, or six down and the last one claiming to be ready, only warnings fired.

**Cause.** `StillframeNoQuorum` took the median of `stillframe_ready` over the nodes that answer, which is empty when none does.

**Fix.** It counts ready instances against all that Prometheus scrapes.

**Test.** "a blackout is critical, also while the last site says that all is well", in `deploy/alerts_test.yml`.

**Cost.** A retired site counts as down until it leaves the scrape targets.
