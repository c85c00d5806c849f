# A large salvage missed the timeout of 5 s

**Found by** a model tester, with 18 MB.

**Cause.** The client gave the whole answer one deadline, as it does a scan. A salvage can be as large as the log, and a site's link thin.

**Fix.** For a salvage, the timeout is for each pause.

**Test.** `a_salvage_may_outlast_the_timeout_while_it_keeps_coming`.

**Cost.** None.
