# A whole region on slow links

> This entry was written for release 0.1.0. It has been replaced by [giving-up-a-turn](giving-up-a-turn.md).

**The problem.** On the real fleet one region added 60 ms and 1% loss to what it sent, and the others' acknowledgments took 3.4 times as long.
Figures are p99 in ms, scan / acknowledgment, simulated with `measure --telemetry --slow-region`, one run each.

**The wrong guess** was that the lead awaited the slow rows. It did, but that cost little. Slowing each region in turn showed the cause:

| The other regions' waits | 100 members | 600 |
|---|---|---|
| No slow region | 33 / 264 | 46 / 270 |
| A region without the lead | 38 to 40 / 275 to 310 | 58 to 59 / 295 to 307 |
| The lead's region | 113 / 889 | 63 / 1,068 |
| The lead's region, after all that follows | 41 / 259 | 58 / 306 |

Every step of a wave passes through the lead, and nothing replaced a slow one: the heads make the certificates, so those came on time.

## Who finds the lead slow

| Option | Verdict |
|---|---|
| Read it from the certificates, as for laggards | A quorum needs under three of four regions, so a healthy one is often left out too. Not built |
| Voters ping the lead and complain | 400 of the 450 fast voters would have to agree. With a few dead, successors would stand for ever. Not built |
| The lead compares its round trips with those that its peers report, and falls silent | Kept (`feed4a2`). It costs four bytes a pong, and one change of lead |

[slow-links](slow-links.md) rejected a node's own word, because where all links are slow all would give it. Comparing with peers avoids that. The node sets its lower quartile against the
median of their medians, so two distant pairs of regions find no one slow. Liars can hold that median at about one node in ten, but only make it stand aside where round trips are over 30 ms anyway.

With 100 real processes on a busy machine, the others' acknowledgment p50 / p99 went from 707 / 982 to 237 / 391. Their scan p99 was 48 before and 93 after, on a machine whose calm runs varied by more than that.

## Rows that are always late

The guess did hold in a small cluster, whose waves are short. At 25 members a test found the median acknowledgment 26% up. The lead now stops awaiting a row, and its claims, once it has
missed six waves on end, and tries it again every 64 rounds (`f3ce07b`). Over four regions the median went from 137 to 141 down to 131 to 138, against 124 with none slow. At 100 it went from 193 to 198 down to 184 to 187,
against 187. A wave that lacks a third of its owners counts against no row, or one early cut would shut most of them out.

## The slow sites' own waits

They asked their own region for the entries that all of it lacked, and relayed after waits that grew with the slow round trip. At 216 members with three levels, two regions in turn:

| Change | Scan | Acknowledgment |
|---|---|---|
| Fetch a few entries at once | 459, 1,041 | 1,198, 1,533 |
| Also ask neighbours in other regions | 306, 425 | 1,086, 1,123 |
| Relay sooner instead | 405, 738 | 989, 1,110 |
| Both (`4df234e`, kept) | 305, 347 | 870, 884 |
| Both, and fetch up to 64 entries at once | 341, 512 | 938, 947 |

## Calm runs

Simulated, they are unchanged: 46 / 270 before and 46 / 271 after at 600. Real runs of 100 nodes were made only on a machine that was full, and with other changes included. In two alternating pairs the
median acknowledgment was 609 and 615 against 562 and 536 before. Two runs before those gave 211 and 893, against 363. That settles nothing.

## A fetch that never ended

On the fleet the others were then well served, but **882 of the slow sites' operations passed their deadline.** We had seen their p99 of 2 to 4 s in the simulator, and had put it down to the link.

One node's trace showed otherwise. It had missed a wave, and asked for the view. It lacked one value of that view, and asked for it. When the answer came it lacked two others, then seven. The values
that it had held at first were being pushed out of its pool, which keeps four entries a slot, while it waited. So a fetch that needs two round trips took twenty. On a fast link the pool outlasts a fetch, which is why no test had shown it.

A fetch now keeps what it finds at hand. The slow sites' p99, simulated:

| Members | Before | After |
|---|---|---|
| 100 | 780 / 1,259 | 327 / 710 |
| 600 | 2,100 / 2,800 to 3,200 | 455 / 1,029 |

## What remains

Simulated at 600, the others' scan p99 is 21 to 28% up, where 25 is allowed, and their acknowledgments 11 to 13%. [figures-of-0.1](figures-of-0.1.md#slow-links) has the real figures. We did not look into the scans.
The lead also keeps replacing the heads of slow rows, to no purpose.
