# Voters of a bare quorum differed over the first cutter, and made rival cuts

**Found by** a model, when [the end of repeats](empty-disks-stall-updates.md) took a seed of `a_bare_quorum_that_needs_two_starved_voters_meets_the_timeout` to 5.4 s.

**Cause.** A starved voter took itself for the incumbent, and cut beside the member that the rest took for it. Each waited out the other's turn, and both starved voters fetched and vouched twice.

**Fix.** If as many members are unheard as may be faulty, any other's cut is a correct member's. A voter serves it at once, and leaves it a step before it stands in. Fleets of up to 12 are unchanged.
Besides, an owner that a slow round has left out sends its entry to the next cutter alone, which costs thin links nothing.

| Longest call in each seed, under wire version 8 | Seconds |
|---|---|
| Before | 3.3, 5.4, 3.3, 4.3, 3.0, 3.1 |
| With the entry to the cutter | 3.3, 5.4, 3.3, 4.3, 3.0, 3.7 |
| With the first fix alone | 3.0, 3.8, 3.7, 3.6, 4.0, 3.9 |

The entry to the cutter took one seed of 200 crowded voters from about 5 to 6 s to 4.7, on builds that differed in more than that.

**Cost.** Liars that are heard while f others are not can cut out of turn. That is over f faults, and costs only time.

**Test.** That one.

| Failed attempt | Result |
|---|---|
| Stand-ins in a bare quorum repeat the cut that they have vouched for | With a link that has just become thin, 3 of 72 seeds were late, against 6. Another seed of the starved voters took 5.4 s, and links that lose one packet in six gained nothing |
| A voter waits for the values of a better-ranked cut before it vouches for a rival | No seed of 32 changed by more than 1 ms |
| Reminders back off only if they bring no share | On links that lose one in six, the longest calls of four seeds took 4.2 to 7.2 s, against 4.1 to 11.9 |
