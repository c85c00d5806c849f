# A view's weight is always exact

**Problem.** A height is a round and a weight, which is the sum of a view's seqs in 64 bits. Roster k's seqs begin at k·2³⁶. The limit of 16,383 changes was worked out for 16,384 slots with one seq each.
Annexes then gave each slot a second, so the sum could saturate after 8,192 changes. Two views of one round would then have one height, and a scan could take the older for fresh. We found that by arithmetic, and no fleet has come near it.
Wire version 9 gives a slot a third seq, and wider ids would bring the edge within reach.

| Slots | Changes, at three seqs a slot |
|---|---|
| Up to 5,461 | 16,383, as before |
| 16,384 | 5,460 |
| 100,000 | 893 |
| 250,000 | 356 |

## Options

| Option | Outcome |
|---|---|
| A lower fixed limit | 356 changes for every fleet, to suit a size that few have |
| **A limit by the roster's size** | **Chosen.** One check where a change is applied, which the commands, the voters, guests and `verify` all pass through. No format changes |
| Count two seqs under version 8 | It gains changes only past the 5,460th, and such a fleet could then never move to version 9 |
| A weight of 128 bits | It ends the limit. But it changes certificates, polls' tags and the log, and guests follow certificates of any version |
| Sum the seqs above the roster's first | Unsound. A hand-over that surfaces late raises a slot from one old seq to another, and the view must gain weight by that |

A first draft checked only the limit. An admission could then lower the limit to the present number, and the fleet could never again replace a stolen key or be restarted. So a change that lowers the limit must leave 50.

## What it means for very large fleets

At 900 keys a change, admitting 250,000 sites takes 278 of their 356 changes, and 100,000 take 112 of 893. Such fleets need larger admissions, and cannot change daily for years.
If they must, widen the weight in the wire version that widens ids.

A stored history beyond the new limit no longer opens. That takes over 5,461 slots and over 5,460 changes.
