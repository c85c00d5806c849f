# `withdraw` did not say that one of two changes was in force

A model tester withdrew two changes, of which the first had come into force without the file showing it. `withdraw` succeeded, and spoke only of a roster that "changes nothing".

**Cause.** It took back what followed the roster in force, and never compared that roster with the newest that the file had a certificate of.

**Fix.** It names each change between the two as `NOT withdrawn`, and `--json` lists them in `not_withdrawn`. It still exits 0, since the later changes are withdrawn and the file is rewritten.
Failing would also be wrong for a file of release 0.2.0, which has no certificate of changes that are long in force.

**Test.** `withdraw_names_a_change_that_it_was_too_late_for`.

**Cost.** None.
