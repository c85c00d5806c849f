# A view's weight is always exact

**Problem.** A height is a round and a weight, which is the sum of a view's seqs in 64 bits. Roster k's seqs begin at k·2³⁶. The limit of 16,383 changes was worked out for 16,384 slots with one seq each.
Annexes then gave each slot a second, so the sum could saturate after 8,192 changes. Two views of one round would then have one height, and a scan could take the older for fresh. We found that by arithmetic, and no fleet has come near it.
Wire version 9 gives a slot a third seq, and wider ids would bring the edge within reach.

## Options

| Option | Outcome |
|---|---|
| A lower fixed limit | 356 changes for every fleet, to suit a size that few have |
| A limit by the roster's size | Built first, and removed. It left 5,460 changes at 16,384 slots, 893 at 100,000 and 356 at 250,000. And a stored history beyond it no longer opened |
| Sum the seqs above the roster's first | Unsound. A hand-over that surfaces late raises a slot from one old seq to another, and the view must gain weight by that |
| Fewer rounds for each roster | At 250,000 slots that leaves 2³⁰ seqs, which 20 rounds a second use up in ten months |
| 128 bits on the wire | New kinds of certificate, poll and record, and guests follow certificates of any version |
| **72 bits, with the ninth byte in the round's top one** | **Chosen.** Rounds are below 2⁵⁰, so that byte was always zero. No message, signature or record changes for a weight below 2⁶⁴, and any 16 bytes still have one meaning |

**Wrong at first.** We took a wider weight to need a new format, and so chose the limit. Its first draft also let an admission lower the limit to the present number, after which no stolen key could be replaced.

## A fleet that had saturated under 0.4.1

Its stored certificates have the weight 2⁶⁴−1, and still fit their views. A new voter signs the exact weight even under wire version 8, since a saturated vote is the fault itself.
So in such a fleet, rounds wait during a rolling upgrade until a quorum runs one release, and guests of 0.4.1 cannot follow. That takes over 8,192 changes and over 8,192 slots. We have not run it.
