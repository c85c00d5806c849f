# Late members and failing hubs

[lateness](lateness.md) has what came next: rounds now use these verdicts too, and slow hubs earn no further ones.

**The problem.** With 10 of 31 members running a tenth of the time, the others' scan p99 was 360 ms, against 9 with those ten dead. Hubs held their reports for them, and they stayed hubs, since their best pings were quick.
A third that fell silent at once stayed hubs for 2.5 s. A scanner learned of lying hubs one at a time, and among 600 it meets each only every 15 s.

**The design** is in `2d785979` and `8f233253`. A hub reports on time whatever it has. Every report tells a scanner who answered, so two polls find every late member.
The number of hubs a block is the least that keeps hedges under one poll in 1,000, at the measured rate of failures. That replaced the hold, the rests of 30 to 300 s, the trouble count, each block's usual count, and 3 s of thorough polls.

## Among liars

Scan p99 / longest in ms, for the 6 s from when 39 of 120 begin to lie. Each is one run of `measure -n 120 --poll-block 15 --poll-gap 60ms --round-trip-near 4ms --jitter 1ms --updates 1 --value-bytes 100 --lie-late`, with no cost for work.

| | Calm | Mixed | `silent` | `bad-tag` | `swallow` | `offbeat` |
|---|---|---|---|---|---|---|
| Before | 40/40 | 40/45 | 693/1,186 | 111/178 | 101/112 | 93/98 |
| The first build | 40/41 | | 127/181 | 76/119 | 98/123 | 91/100 |
| With the fixes below | 39/43 | 40/47 | 137/382 | 72/111 | 103/489 | 93/233 |

Hubs that lie only as hubs cost as much at p99 as before, since the first polls meet them with one hub a block. The longest waits grew with the later fixes, and we did not find which one did that.

## Members that run a tenth of the time

Simulated scan p99 in ms, from 4 s on.

| | Dead | Scattered | Side by side |
|---|---|---|---|
| 10 of 31, the first build | 4 | 36 | 4 |
| With no beat or ping from a late member | 4 | 4 | 4 |
| 39 of 120, the first build | 42 | 108 | 138 |
| With the fixes below | 42 | 90 | 89 |

So a large fleet still pays twice what dead members cost. Its scanners keep asking further hubs, for a cause that was not found.
On the fleet the first build gave 542 ms with 199 part time, from the moment that they began, and 98 with 199 dead.

## What failed

- **The beat.** A member that wakes reads questions that are a second old, moves its beat, and tells its block. Late members now have no say in it.
- **Pings within a row.** Slow neighbours can be most of a row, and then set a node's near round trip. Pings now go to the fit members of the region.
- **A second hub whenever hubs were slow.** On full links among 16 that doubled the polls, and the longest update went from 44 s to 65. On the calm fleet a node sent 814 messages a second in place of 640.
  A hub is now judged only once a slow report has had time to come, and slowness earns a second hub only in a large fleet where it is common.
- **A report for each straggler** while a quorum had none to spare. With a third part time that was 230 reports a second a node, against 32 with them dead. It is now 90 to 200.
- **One norm for the whole fleet** in the census named a whole far region as slow. Each region has its own.

A quorum with none to spare waits for the last of all blocks, so it uses twice as many turns where turns are shared. Among 148 with f dead a voter answers 265 questions a second, against 180 when calm.
