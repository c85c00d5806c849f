# Rivals were told `limit` when nothing was granted

**Found by** a model tester. Six light sites that may write every 2.2 s were all refused in 16 of 30 periods. A dead site's undecided claim gave `limit` too.

**Cause.** An impatient call took any old claim for one that stays, and the first in the queue then stepped back with the rest. A light site saw its rivals only when it wrote.

**Fix.** Only decided claims give `limit`. The first in the queue keeps its turn until the pool's slowest site can have written twice. A light site scans while a call waits, and so also follows the roster.

**Tests.** `the_first_of_slow_rivals_keeps_its_turn_and_wins_with_their_next_writes`, `no_call_gives_up_its_turn_before_its_rivals_can_have_stepped_back`, `a_dead_sites_claim_counts_and_nobody_waits_for_it_for_ever`.

**Cost.** Beside a dead site's claim, a refusal takes three quarters of the timeout, as the manual says. In a pool with slow sites, rivals take longer to plan around a liar.
