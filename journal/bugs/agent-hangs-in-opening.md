# The example agent stood still for ten minutes if its opening hung

**Found by** a model tester.

**How it showed.** Its connection went silent, and the agent published and logged nothing.

**Cause.** Every opening had the longest timeout, for the sake of slow light sites.

**Fix.** It has 30 s, which double after each failure.

**Test.** `test_an_opening_waits_longer_only_after_one_has_failed`.

**Cost.** None.
