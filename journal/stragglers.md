# What a round of 600 waits for

**The problem.** On the fleet, 0.3.0 acknowledged at a p99 of 468 ms, and 9eed51c at 608 to 649. The aim was 0.55 of the former. Stage medians could not say why, since a round waits for
its tails. So every node wrote down when each event of each round reached it, and a few counted their messages and their threads' time. That trace and most of the switches are in 5a325b3.

Each fleet figure is one run of 10 s, as scan / acknowledgment p99 in ms. "Steal" is the part of a machine that other tenants took. It moves the figures more than most steps here do, so compare only runs with like steal.

"Now" is the run that is marked as kept below.

## Where a node's second goes

| Sent in a second | 9eed51c | Now | The prototype, by its code |
|---|---|---|---|
| Rounds | 4.1 | 5.9 | 5 |
| Entries and bundles, by TCP | 243 | 303 | 235 |
| Those for each round, where 47 are due | 59 | 51 | 47 |
| Shares, sums and cuts | 75 | 102 | 65 |
| Questions and their answers | 384 | 172 | 166 |
| Polls and reports | 255 | 98 | 80 |

| Thread: ms running / ms waiting for a core / times that it got one | 9eed51c | Now |
|---|---|---|
| Reads | 39 / 162 / 624 | 21 / 65 / 392 |
| Rounds | 38 / 164 / 203 | 43 / 95 / 202 |
| Bulk | 39 / 194 / 311 | 36 / 92 / 259 |
| Clients | 17 / 42 / 109 | 16 / 21 / 105 |
| Disk | 2 / 17 / 44 | 2 / 13 / 64 |

Two thirds of the messages were polls, which [late-members](late-members.md) is about. With no scans at all, 9eed51c acknowledged at 370. Bare TCP acknowledgments could not be counted, because the
machines' tunnels use TCP too. System calls were not counted.

## Where a round's time goes

Times are ms after the median node has the last view, as that event's median / 99th percentile over the nodes. The floor has the network's delays and a quiet machine's work, with no wait for anyone.

| | 9eed51c, steal 0.08 | Now, steal 0.01 | Floor |
|---|---|---|---|
| The last view | 0 / 59 | 0 / 15 | 0 |
| The owner signs | 16 / 62 | 24 / 37 | 0 |
| Its row is relayed | 33 / 104 | 34 / 55 | 9 |
| 20 of 23 bundles are in | 78 / 134 | 60 / 80 | 35 |
| The cutter has half of the wave, and 97% | 52, 91 | 52, 68 | 35 |
| It cuts | 107 | 76 | 35 |
| The cut arrives | 123 / 148 | 90 / 103 | 47 |
| The vouch leaves | 140 / 216 | 99 / 123 | 53 |
| The seal arrives | 186 / 214 | 130 / 146 | 68 |
| The vote leaves | 197 / 251 | 138 / 160 | 72 |
| The next view | 244 | 170 | 89 |

An update waits for the next signing and then for the round, so its p99 is the period and the way from signing to view, as long as under 1% of the entries miss their cut. Bytes hold the period at 150 ms
or more (`tuning.wave_bytes_per_second`), so the floor is about 240. A wave needs 2√n messages a node in two hops, and a round five more hops: the cut, and two to and from collectors.

At 9eed51c the median node had nearly the whole wave 45 ms before the cut came. About six starved machines made the rest of the wait. They finished each round late, then rested as long as everyone else, signed last, and relayed last.
In a tenth of the rounds one of them was the cutter's source for a row, and that row missed the cut.

## Each step

| On 9eed51c | Steal | Figures | Period | Entries that miss |
|---|---|---|---|---|
| No change, two runs | 0.08, 0.07 | 95 / 649, 89 / 608 | 244 | 2.4%, 2.3% |
| No rest, no pacing of bundles, no nap | 0.05 | 75 / 515 | 218 | 1.0% |
| No rest, and a period of 200 ms that the cut announces | 0.05 | 70 / 507 | 223 | 1.2% |
| A cut that only names its entries, and late relays pace less | 0.08 | 84 / 525 | 236 | 0.5% |
| No check of entries' signatures, which is unsafe and only gives their price | 0.09 | 91 / 592 | 227 | 1.9% |

| With fewer polls | Steal | Figures | Period | Entries that miss |
|---|---|---|---|---|
| No change to the waves | 0.02 | 61 / 346 | 170 | 0.7% |
| The beat, eager sources and seconds. Late relays pace less. It lacked 4 nodes | 0.02 | 58 / 363 | 187 | 0.3% |
| That, with no pacing (**kept,** but for the seconds) | 0.01 | 54 / 331 | 170 | 0.1% |
| That, with no nap, and the cutter asks as late as before | 0.02 | 57 / 340 | 174 | 0.2% |
| No pacing, and a cut that only names its entries | 0.01 | 56 / 352 | 172 | 0.2% |
| No pacing, and rounds at nice 2 in place of 5 | 0.05 | 73 / 418 | 202 | 0.5% |

The kept run used 0.119 core a node, against 0.124 for 0.3.0 in the first set, and its busiest node sent 93 Mbit/s. A node wrote 362 KB/s, since rounds come more often. By the records' sizes,
about half of that is the zeros with which a young log grows. No run was long enough to show it.

So fewer polls were most of the gain. The steps below leave the period alone, and take away misses and bundles. The beat and the eager sources were measured on the fleet only together.

- **The beat.** The cut says when the next wave begins: after the usual rest of a round, and 60% of what that costs the processors. A node that is late for it signs at once. Cuts reach 99% of the nodes within 13 to 25 ms of the median, and views within 15 to 59.
  Among 200 simulated members on the fleet's machines, over three seeds, acknowledgment p99 was 432 before, and 433, 417 and 413 with a rest of 30, 55 and 80%.
- **No pacing.** Bundles were spread over 45 ms for the sake of scans. Scans are no slower without that, and a node has the wave 14 ms sooner. `tuning.relay_percent` stayed for links on which a burst does queue. None was measured, and it was removed after 0.5.0.
- **Eager sources.** The relays that the cutter hears from wait a third as long for late entries. They are one in 25, so it costs few messages.
- **The start of a load.** The first update found the fleet quiet and was cut alone. Its view had one entry, so the fleet stayed quiet, and the next wave was relayed as it trickled in: 6.1 bundles a relay on the fleet, and 52% of its entries missed.
  Now a round's second owner ends the quiet, and each further bundle of a round waits longer. That gave 3.1 and 39%. Among 64 simulated members, misses in the first 250 ms fell from 41–46% to 14–20%.
  The beat still takes eight rounds to forget how quick empty rounds were.

With 199 killed the figures were 166 / 1,253, against 184 / 1,212. Among 199 liars they were 116 / 1,281, against 127 / 942 in an earlier set.

**What the simulated tests found.** With no delay between regions, the cut of eager sources overtook the other relays, so voters fetched and left good sources. Their lead is now at most the cut's two hops, which on the fleet is as measured.
Gaps between bundles that grew fourfold did the same, and on slow links they held updates up. They now double from the third bundle on, up to the least gap between waves. The figures for the start of a load are from before that.

## On one machine

32 cores, three runs each in turn, with no link-time optimisation. The second column's first run waited for the host's processors twenty times as long as its others. In the uneven case, a tenth of the nodes send 100 updates a second and the rest 5.

| | 0.3.0 | beb2f3c | The aim |
|---|---|---|---|
| 100 nodes: scan p99 | 20.3, 23.5, 22.4 | 37.4, 12.4, 12.5 | Half |
| Acknowledgment p99 | 137, 155, 149 | 238, 131, 136 | 0.6 |
| Cores a node | 0.207, 0.198, 0.200 | 0.175, 0.177, 0.181 | 0.6 |
| Uneven, at the quieter nodes: scan p99 | 17.0, 20.4, 17.8 | 30.0, 11.7, 13.4 | Half |
| Acknowledgment p99 | 144, 172, 138 | 213, 130, 169 | 0.6 |
| Cores a node | 0.166, 0.159, 0.165 | 0.176, 0.169, 0.169 | 0.6 |
| 16 quiet nodes, one update after another: median | 32.1, 32.0, 31.7 | 12.7, 11.3, 11.6 | A third |

**Every aim is missed.** Among 100, a trace of 9eed51c had 55 ms from signing to the view: 16 to the cut's arrival, 15 for four syncs on the one disk, and 24 for coding, pairings and collecting, which all nodes do at once.
A round costs a node about 9 ms, and two pairings are a third of that. A p99 of 90 needs 22 rounds a second, and 0.6 of the processor time allows about eight. Rounds back to back, with no slack, were no quicker (183 to 205, on a busy host).

A lone update waited for four checks of a sum, one after another: each collector's, the voters' and its owner's. Now the owner collects its own votes (3f03399). Simulated, that gives 8.5 ms in place of 9.5.
Real nodes took 12.0 and 12.1 before it, on another machine. One Miller loop for both halves of a check would save 0.1 ms of each, and means putting a primitive together by hand.

## What lost

- **A cut that only names its entries** (5a325b3). Relays told the cutter which entries they had, and it named those before it held them. Each voter worked out the batch's id and root. The cut came 4 to 9 ms sooner, but then the values were last, and voters fetched six times as often.
  Its real gain was that no row missed, and the cutter gets that by asking its row mates sooner.
- **Seconds** (ab36577). Two row mates of the cutter were served as early as it was. With no pacing, all are.
- **Ending all relays' sends together** (6d9bdf5). It matters only with pacing.
- **Wrong guesses.** We took the late owners for the last round's collectors, but those have their view only 7 ms after the rest. And we expected a shorter period to win, where a common start did.

## Not built

- *Tags in place of voters' signatures,* as light sites have. Checks of the owners that a seal lacks, and the collector's wait for them, cost 16 ms a round and 7% of the processor time at 9eed51c. A common beat brought the missing from 97 to 26, and the price to about a third.
  It would change R4, so stored seals would need a mark.
- *A late entry rides in the copies that have not left.* It saves 3 packets of 90, and only with pacing.
- *A second, small cut for the stragglers.* It might save 15 ms, for a further pairing and nine messages at every node.
- *Signing for the next round before the certificate.* It would spare starved owners their misses, and moves R11's floor.
