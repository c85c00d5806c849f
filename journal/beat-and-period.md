# When owners sign, and when the cut goes

**The problem.** An update waits for the next wave and then for a whole round. Rounds ran back to back, so they filled the processors, and a cutter could not tell an owner
with nothing new from a late one. The aim was 0.55 of 0.3.0's acknowledgment p99 on the fleet, and 0.6 among 100 nodes on one machine. **Both were missed.**

## Each step alone, simulated

`measure -n 100 --work 1.6 --scans 1 --sync 1ms`, one run of 3 s each. Figures are update p50/p99 in ms. The base is 8041841, and each row changes one thing.

| | Even | `--busy 10%` | 1% loss, 1,500 bytes | 33 dead |
|---|---|---|---|---|
| 0.3.0 | 130/174 | | 170/238 | 152/214 |
| The base | 97/134 | 94/126 | 139/196 | 95/131 |
| Without passes (279dcc4) | 147/196 | 125/173 | 169/231 | 137/188 |
| Without a neighbour for an absent collector (8041841) | 97/134 | 94/126 | 142/199 | 116/169 |
| Without far regions first (bd778a6) | 97/134 | 94/126 | 143/197 | 95/131 |
| Without the rest (fb80620) | 97/132 | 91/126 | 145/206 | 96/130 |
| With the cutter served first (2bb9b4f) | 94/128 | 92/126 | 138/195 | 95/128 |
| With collectors for each sum (ed8e75c) | 97/134 | 93/127 | 145/202 | 96/132 |
| With rounds open 40% of the time (58e1cb4) | 105/149 | 105/152 | 143/200 | 104/150 |

Passes are nearly the whole gain. They also made rounds come more often: a node's processor time rose from 125 to 153 ms a second, and the last row takes it back to 129.

## On one machine

32 cores, three runs each in turn. Figures are ranges.

| 100 nodes | Scan p99 | Acknowledgment p99 | Cores a node |
|---|---|---|---|
| Before (538a1a7) | 20 to 22 | 130 to 141 | 0.22 |
| Passes | 20 to 21 | 126 to 129 | 0.22 |
| And the rest | 21 to 22 | 121 to 135 | 0.22 |
| And rounds open 40% of the time, for periods up to 75 ms (**kept**) | 18 to 19 | 131 to 139 | 0.18 |
| Open 25%, up to 90 ms | 17 to 18 | 145 to 149 | 0.15 |

In a later series 0.3.0 gave 21/138, 33/205 and 20/134, and 6a37140 gave 29/189, 17/131 and 18/140. The host was busy in the worst run of each.
From the cut on, a round there is 36 ms of pairings and syncs that all nodes do at once, and no pacing shortens that.

Among 16 quiet nodes, updates sent one after another took a median of 31.6 to 31.7 ms in 0.3.0, and now take 11.0 to 11.3.
With syncs of 40 ms, one owner of 64 KiB nearly doubled the others' median. Written whole (ae3851a), its value costs them 1.2 times.

## On the fleet

One run of 10 s each. Two runs of 0.3.0 gave 77/411 and 80/458, so only the stages mean much.

| | Scan / acknowledgment p99 | Relay to cut, ms | Owners that miss the cut |
|---|---|---|---|
| Before | 74/449 | 92 | 0.4% |
| The base | 85/460 | 84 | 0.6% |
| Without the rest | 78/450 | 84 | 0.2% |
| With the cutter served first (**kept**) | 77/420 | 71 | 1.0% |
| With collectors for each sum (**kept**) | 73/399 | 75 | 0.6% |
| With sums for the collector's region only | 131/660 | 98 | 2.4% |
| That, the cutter first, no rest, half the relays' window and a shorter wait for stragglers | 88/485 | 71 | 2.2% |

On other machines, all that was kept gave 71/405, against 87/470 for 0.3.0 and 67/407 for a build with none of it, in a run with half the stolen time. **So no gain is shown on the fleet.**
Every owner there has something for every wave, so no one passes. Half of a round is moving 1.3 MB to each node through shared processors, and the other half is four hops with their pairings.
The rest shows no gain in waits either. It stays because a row's entries then come closer together: 12 ms from signing to relaying, against 17.

## What failed

- **Signing the next wave at the vote** (b51f060), so that it spreads while the certificate is made. Among 100 simulated members on the fleet's machines, with values of 12 KB, it gave 82/424 against 61/367.
  The wave held up the votes, and rounds came only 5% more often. It would also need R11's floor to be one round higher. It was not run on the fleet.
- **Sums to two regions** (989788c) gained 4%. But two lying collectors could then keep a sum from a region, whose scans waited for a recap.
- **A beat that is timed from the cut** is in 5253d6c. Its figures were lost, and it was not run again.
- **A tree for shares and sums** was not built, so a collector still takes and sends n packets.

## What quicker rounds broke

Nine simulated tests failed at first. Several set their limits by the calm fleet, which had become quicker. Behind them were real faults:

| Fault | Fix |
|---|---|
| A banned owner's pass was not read, so its row waited for it | Passes are always read |
| A cutter that some voters had banned, and the next cutter had not, cost a step | b9b7bef |
| A thin link was filled by the shares of rounds in which it collected, and never learned how long a fetch takes | 98bbcd0, 55667bb |
| A lost tracer's queue counted from when it was given up | c6486c5 |
