# A light site was ready while all its updates failed

**Found by** a model tester. Polls finished and rounds did not, and the client gave up after 3 s each time.

**Cause.** The site timed only its present update. A voter adds the waits up.

**Fix.** Both use `stall::Wait`.

**Test.** `the_waits_of_updates_that_were_given_up_add_up_to_a_stall`.

**Cost.** None is known.
