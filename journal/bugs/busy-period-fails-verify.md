# `verify` rejected the true ledger of a busy period

**Found by** a model tester.

**How it showed.** After 2,400 reservations in one period, the row was `partial` and its proofs fell short.

**Cause.** Past 2,048 lines, an account kept their sums and dropped their proofs.

**Fix.** An account hands such proofs over, and the index keeps them in a table of their own, with a bit for each of 128 periods.

**Test.** `the_proofs_of_a_busy_period_show_all_of_it`.

**Cost.** About 40 bytes of index for each such view.
