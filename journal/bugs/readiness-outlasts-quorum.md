# Readiness outlasted a lost quorum by 10 s

**Found by** a model tester. Three nodes of four stalled, came back for a moment and stalled again. The fourth said that it was ready for 10.2 s.

**Cause.** A member counts as heard for 2.5 s and four round trips. Pongs that had waited out the first stall made that 2 s each, and no later pong came.

**Fix.** It counts for at most 4.5 s.

**Test.** `a_lost_quorum_shows_in_time_although_the_last_pongs_were_late`.

**Cost.** A node that hears of a member less often than that shows it as unheard in between.
