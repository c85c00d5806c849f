# The operator's key signed a rival of a step of `apply`

**Found by** a model tester, on real processes.

**How it showed.** `apply` stopped after the first of two steps. On a member's file, the key then signed another roster 2.

**Cause.** A command noted only the roster that it began from.

**Fix.** It notes every step.

**Test.** `a_row_keeps_its_port_and_no_rival_of_a_step_is_signed`.

**Cost.** A small file for each step.
