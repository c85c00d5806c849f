# Guests silenced alerts, or raised a false one

**Found by** a model tester.

**How it showed.** With four light sites scraped beside four voters, an equivocator raised nothing, and unready guests raised `StillframeNoQuorum`.

**Cause.** The rules counted every instance that reports readiness.

**Fix.** They leave out each that reports no members, also after it is switched off.

**Test.** `guests have no vote` in `deploy/alerts_test.yml`.

**Cost.** None.
