# A member cut beside the first cutter, which it took for late

**Found by** `no_one_stands_in_when_polls_are_as_slow_as_ballots`, once [it was run on other seeds](../forging-relays.md#what-failed).

**How it showed.** With 20 of 49 members 10 ms further away, over a quarter of the rounds had two or three cuts, in 4 of 24 seeds.

**Cause.** Each node finds out from its own polls who is late, and passes over as many of those as a quorum can do without. Nodes differ over that, so two could each count themselves first.

**Fix.** A member whose round's first cutter is only late stands in for it after a step, and does not take its turn. It does so for as long as late first cutters' cuts come within their rounds.

**Test.** That test now runs the 24 seeds. **Failed attempts.** Deferring only if the member did not sign the last certificate left 2 seeds failing, and only if the first cutter did, 3.
Always deferring passed, but broke `members_that_run_a_tenth_of_the_time_slow_updates_no_more_than_dead_ones`.

**Cost.** With always deferring, those seeds made 9% fewer rounds, 485 against 533. The final rule was not measured apart.
