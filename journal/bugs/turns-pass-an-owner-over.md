# An owner of large values got no turn for 87 rounds

**Found by** a new test's seed, `replay 16 --followers`, once speed work had changed its course. Among 20 voters that write 64 KB, one signed nothing for 6 s while the others wrote every 1.7 s. The rule is as in 0.5.0.

**Cause.** An owner's turn is the round whose number, modulo the cycle, is its phase. The cycle follows the sum of the busy owners' large values. It went 24, 25, 24, 22, 21, 22, 21, 22, and the changes kept moving the turn past that owner.

**Fix.** An owner whose value has waited for 48 rounds, which is the longest cycle, signs anyway. Relays refuse the entry as out of turn, and the owner pleads as after any refusal. So liars gain nothing, and relays of 0.5.0 need no change.
Letting relays pass such an entry would let liars save up their turns for one wave. Cycles that are powers of two would skip less, but relays of 0.5.0 would refuse most turns.

**Tests.** In `a_cycle_that_keeps_changing_passes_no_owner_over_for_long`, the longest gap fell from 144 rounds to 69. Its limit was first 56, which was a guess that left the plea too little time, and is 72.
The seed is `a_larger_seed_passes_with_followers`. It passed with the fix on the commit where it had failed, and later commits pass it either way.

**Cost.** A plea for each such wait. The wait is bounded, but can still be three cycles.
