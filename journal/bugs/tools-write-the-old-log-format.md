# `trust-copy`, `begin` and `first-start` wrote a log in the format of wire version 8

**Found by** a model tester, in the code. Under version 9, release 0.4.1 would have opened such a log, taken its records for an empty disk, and written over them.

**Cause.** Only the node's own writes chose the format by the roster.

**Fix.** `begin` chooses it in the same way, and the other two keep the format that they find.

**Test.** `the_tools_keep_a_log_in_the_format_that_shuts_the_last_release_out`.

**Cost.** None.
