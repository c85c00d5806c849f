# How often waves go, and through how many levels

> This entry was written for release 0.1.0. It has been replaced by [beat-and-period](beat-and-period.md).

## Waves a second

**The problem.** More waves make values fresher, and each costs every node three pairings and a copy of every value.

Measured at 100 nodes on one machine, full rates, three runs each (`tuning.wave_gap_min_ms` at `1075818`):

| Least gap, ms | Scan p99, ms | Acknowledgment p99, ms | Median CPU, cores | Median link, Mbit/s |
|---|---|---|---|---|
| 30 | 40, 37, 38 | 157, 141, 144 | 0.17 | 26 |
| 100 | 30, 31, 29 | 155, 158, 156 | 0.12 | 17 |
| 200 | 27, 29, 28 | 253, 251, 251 | 0.07 | 8.5 |

We had assumed that waves should run back to back whenever the link allows. At that pace a wave mostly waits for the processors that the last one
left busy, so updates gain almost nothing and scans lose a quarter. The gap now grows with a wave's entries, from 30 ms to 90 (`ae723d5`). At 600
nodes the link's budget of 8 MB/s sets it instead, at about 155 ms.

## Two levels or three

`tuning.grid_levels` selects either, so both are in the tree.

| Case | Levels | Scan p99, ms | Acknowledgment p99, ms | Messages an operation |
|---|---|---|---|---|
| 300 real nodes on one machine | 2 | 175, 159, 158 | 558, 522, 512 | 13 |
| | 3 | 170, 160, 152 | 595, 607, 548 | 10 |
| 600 simulated nodes, 20 ms between regions | 2 | 52 | 275 | 24.5 |
| | 3 | 53 | 288 | 17.7 |

A third level costs updates 5 to 10%, and saves a quarter of the messages. At 600 nodes only three levels meet the target of 20 messages, and only
three kept 600 real nodes on one machine going (`overload.md`). So the default changes at 400 members.

Three levels first looked far worse, at 516 ms. Each level lingered for stragglers in proportion to the round trip between regions, though it lay
inside one, and the lead cut the wave before the top level had sent.
