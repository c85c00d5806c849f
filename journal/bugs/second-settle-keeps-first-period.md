# A second `settle` carried out the period that it was to correct

**Found by** a model tester.

**How it showed.** `settle --free-from 100` was signed, and corrected with 321 before any `submit`. The first came into force, and 1,200 of 1,000 were granted.

**Cause.** The check looked only at doubts that a pending change casts, and not at a pending period for an older doubt.

**Fix.** It compares every doubt with the roster in force. `settle` also checks the doubt of a restart.

**Test.** `a_second_settle_does_not_carry_out_the_earlier_period_of_the_first`

**Cost.** None.
