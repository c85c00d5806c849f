# No alert fired once service discovery had dropped every node

**Found by** a model tester, in the rules.

**Cause.** With no target there is no `up` series, so half of the fleet had no value, and `StillframeNoQuorum` compared nothing.

**Fix.** It is 0 then. **Test:** "a fleet whose targets have all been dropped has no quorum", in `deploy/alerts_test.yml`.

**Cost.** The alert also fires if the rules are loaded before any node is scraped.
