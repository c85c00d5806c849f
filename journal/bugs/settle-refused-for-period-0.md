# A right `settle` was refused for a period that nobody had given

**Found by** a model tester. A site was retired, and a limit was raised from a later period and then lowered. After any `settle`, `submit` said that "--free-from line=0 looks too early".

**Cause.** To keep the timetable as it is, a settling ends the present limit at period 0 and sets it again. The check for a slip took that for the operator's word.

**Fix.** It passes over the end of a limit that is no lower than the present one, since that frees nothing.

**Test.** `a_settling_is_judged_by_the_operators_period_although_a_raised_limit_was_lowered`.

**Cost.** None.
