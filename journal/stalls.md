# How long a node remembers its stalls

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The question.** `9a4e5bf` made a node forget its late timers after 1 s instead of 4.8, so that voters would [turn from a stifling lead](forks-and-slow-leads.md#real-voters-did-not-complain).
Single runs then suggested that it had slowed large fleets.

**The answer, on one machine:** it lengthened no wait, and cost 4 to 15% more messages. The long memory is back for all but the lead's pace, since that does as well against the liar.
Whether those messages slowed the fleet of 150 machines is still not measured.

All runs are on an otherwise idle virtual machine with 32 cores, with the versions in turn. Times are in ms. † marks a run whose cores waited over 20 s for the host's.

## Short of processor

`scripts/bench/local target/release/stillframe N --warmup 4 --duration 12`, or 15 s at 600 nodes. The 160 are `scripts/bench/regions target/release 160 calm`, with the same flags.

| Nodes | Version | Scan p99 | Messages an operation | Portals' and heads' poll messages, a node |
|---|---|---|---|---|
| 160 | Release `03670c7` | 77, 76, 77, 80 | 20.0 to 20.6 | |
| | Short memory | 79†, 78, 76, 80 | 20.8 to 21.2 | |
| | Short only for pace | 87†, 75, 75, 78 | 19.9 to 20.7 | |
| 200 | Release | 89, 96, 88, 88 | 18.8 to 19.7 | 395 to 426 |
| | Short memory | 87†, 95, 88, 91 | 19.5 to 20.5 | 487 to 509 |
| | Short only for pace | 96†, 87, 88, 92 | 18.6 to 19.7 | 368 to 468 |
| 300 | Release | 163†, 154, 147 | 14.3 to 14.6 | 279 to 373 |
| | Short memory | 171, 153, 149 | 15.1 to 15.5 | 413 to 469 |
| 300, another machine | Release | 148, 148, 150, 149 | 14.9 to 15.2 | 298 to 356 |
| | Short only for pace | 154, 149, 156, 150† | 14.8 to 14.9 | 297 to 384 |
| 600 | Release | 2,231†, 1,132, 1,419 | 5.5 to 5.9 | 215 to 229 |
| | Short memory | 1,324, 1,390, 1,260 | 6.4 to 6.8 | 283 to 325 |
| 600, another machine | Release | 959, 1,282, 1,348, 1,213 | 5.7 to 5.9 | 212 to 215 |
| | Short only for pace | 1,249, 1,145, 1,151, 2,308† | 5.3 to 5.8 | 211 to 217 |

**The extra messages are polls.** At 200 nodes the lowest tenth of stall estimates fell from 8 ms to 4. The gap between polls and the wait before a second portal both follow that estimate.
Pleas, asks and direct calls showed no rise, and the lead never changed in a measured second.

No scan or plain update failed in a measured second, but two 600-node histories failed: the last with the short memory, and the last with it only for pace. Their reasons were not kept.
Seven more runs of the chosen code, after a machine's first, gave scan p99s of 948 to 1,512. Two failed in the same way, and broke only P5: 9 and 135 operations of the warm-up timed out.
None of the release's seven did, though it has in earlier runs.

## Against `stifle`

`stillframe-chaos --seconds 30 stifle`, 100 nodes. With no liars scan p99 is 21.

| Version | Scan p99 | Second half |
|---|---|---|
| Short memory | 32, 38, 49, 29, 36, 45 | 20 to 21 |
| Short only for pace | 36, 44, 54, 31, 34, 37 | 20 to 21 |

Each passes 2x in two runs of six. With the second, `dawdle` gave 20 and `hide` 21.

Runs of 12 s, six a cell, timed how long the liars kept the lead. `taskset -c 0-25` makes the voters a little short of processor.

| Option | 32 cores, s | 26 cores, s |
|---|---|---|
| Short memory | 0.9 to 1.4 | 1.1, 1.6, 2.1, and three over 12 |
| Short only for pace (**chosen**) | 1.1 to 1.5 | 1.2, 1.6, 1.6, 2.4, 8.7, and one over 12 |
| The same, and a complaint lasts twice as long | 1.1 to 1.9 | 1.2, 1.2, 1.6, 4.1, 6.6, 9.4 |
| Long memory, and the tighter limit follows the median stall | 0.9 to 2.0, and one over 12 | not run |
| Short for pace, and the tighter limit follows the median of the last 2 s | 1.3 to 1.8 | with the longer complaint: 1.3 to 2.1, and one over 12 |

Six runs cannot tell the last three from the chosen one, so they were not kept.

## Wrong guesses

- That the short memory had slowed 600 nodes. Runs of one build differ by more than the versions do.
- That voters need it in every timeout to catch the liar. The 73, 40 and 40 ms of `e9c891c` are within what either version gives.
- That a better estimate of stalls would make the verdict sure. In the runs where the liar stayed, the voters' own polls also excused it, for about one ballot in fifty.

## What it leaves

All 67 correct voters must complain at once, and each attempt that fails doubles the rounds until the next. Where the liar stayed, most attempts had 60 to 66.
A voter that nearly finds the lead slow could join when it hears a successor call. That is not built.
