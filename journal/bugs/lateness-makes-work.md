# On full processors, lateness made more cuts, questions and probes

**Found by** a model, with 600 nodes on [one machine](../one-machine.md). It is what [holding polls back](polls-starve-rounds.md) left open.

**Causes and fixes.** Counts of messages by kind, on 300 real nodes and in the simulator, showed these.

| What lateness multiplied | Fix |
|---|---|
| Waits followed pings, which are prompt, and rounds, whose times had lapsed. So stand-ins, pleas, inquiries and requests for shards came while the first try was only queued | A quorum is taken to need eight times the lateness of the node's own timers, up to 2 s |
| Scanners polled less, but each poll still had a question of its own: 200 to 280 messages a second at each node | While a node is strained, polls share a turn every 200 ms or so. Hubs pass other polls on, and ask out of turn less |
| Scanners with an old poll asked all the voters, or three more hubs | A strained one asks one more hub, and the voters only after a calm spell. It pings less too |
| After a blackout, each node sent 200 messages a second of the kind that has the router's probes | The router's gaps and patience follow its own timers too |
| Pings that waited for a processor made members tell all that their links were slow | They say nothing while their own lateness explains it |
| Polls were held back only after the driver's first turn, which they could put off for 25 s | They are held back from the start |

Lateness is the lesser of the last two timers', beyond 30 ms, and halves with each prompt one. So one pause or jump of the clock counts for nothing, and no peer can stretch it.

**Tests.** They are in `crates/sim/tests/overload.rs`, with eight of 40 nodes on two slow cores. The figures are the longest update. The fixes were not measured one by one, and no test covers the router's.

| Test | Before | After |
|---|---|---|
| `stand_ins_wait_for_full_processors` | 125 s | 60 s |
| `slow_machines_recover_when_a_surge_ends` | 20 s | 10 s |
| `slow_machines_come_back_from_a_blackout` | 65 s | 20 s |

**Real nodes.** One run each, with timeouts of 60 s, on 20 cores that other work shared. The nodes got only 5 to 9 of them, and less at some times than at others, so the rows compare only roughly.
Times are median / longest, in seconds. The light load is an update in 10 s and a scan in 5 s at each node, straight after the full one.

| Nodes | Load average | Full rates: failed, scans, updates | Light load: scans, updates | Blackout: first / last update |
|---|---|---|---|---|
| 300, before | 115 to 530 | 0 of 150,000 in 20 s, 7.4 / 29, 15 / 31 | 2.6 / 12, 13 / 21 | 70 / 73 |
| 300, with most of the fixes | 160 to 510 | 0 of 150,000 in 20 s, 5.5 / 21, 16 / 28 | 0.4 / 5.6, 3.5 / 8.1 | 36 / 44 |
| 600, with all | 250 to 880 | 0 of 150,000 in 10 s, 14 / 33, 33 / 42 | 0.4 / 2.3, 3.2 / 6.1 | See below |

The histories of the full and light loads pass. With a node's share at 14 thousandths of a core, the first start of 600 took a minute.

**A blackout of 600 ends on an idle machine,** but more slowly than in 0.2.0. These are runs of `scripts/bench/blackout PROGRAM 600 90` on 32 AMD EPYC cores, in turn. The candidate has the product code of 121483b.

| Seconds | 0.2.0 | 0.3.0 |
|---|---|---|
| Until all are ready, at the first start | 27, 21, 23 | 55, 58, 59 |
| The same after the blackout | 47, 45, 47 | 78, 102, 67 |
| The longest operation of the 45,000 that follow | 8.2, 8.5, 7.6 | 8.5, 12.2, 11.1 |

None of those operations failed, and every history passes across the blackout. Six seconds of the difference are [the wait after a start](forgotten-vote.md). The rest was not traced. Being ready asks for more than it did, and the waits above grow on full processors.

On a busy machine it was not seen to end. In a second run of the table before, a node got about 12 thousandths, at a load average of up to 1,300. The first start took two minutes, and one node was still not ready after 150 s.
After the blackout, 100 s passed with no round, and then the run's time was up. Messages stayed under 350 a second, and the members that each node had not heard fell from 540 to 150, much as at the first start.
Inquiries and their answers, from each to all, were the largest part.

**Cost.** On a full machine, a cutter that really has failed is replaced after up to 3 s, and a poll waits up to 200 ms for its turn. A recap or an inquiry that was put off then keeps its time, of up to 5 s.

**Failed attempts.** The second least of five timers came too late: the first round had a dozen cuts by then. Waits of up to 16 s, or 30 s between a scanner's asks, did not bring
`full_processors_finish_nothing` near its 40 s.

**What is left.** That test is still expected to fail. Its clients and HTTP threads take seven tenths of the cores at a strict priority, and a driver gets half a millisecond of a server's work a second,
where a pairing takes 1.25. Rounds do end, in 20 to 80 s each, but the median update takes two minutes and some take over five.

A model tester's script of a spell of pauses among 13 failed once with these fixes, while 600 nodes ran beside it: two updates timed out with four members paused. The same build then held three times out of three.
The cause was not found. There are two suspects: fewer pings keep slow pongs for longer, and a pause between a pilot and its tracer passes for [a queue](large-values-fill-links.md), which takes up to 16 s to fade.
A change that removed both held three times too. It was not kept, since `largest_values_on_full_links_finish` then missed its minute.

**A test that changed.** `a_region_that_fell_behind_fetches_its_views_from_many` wanted six peers to be asked, and its seed now gives five. They are picked at random: seeds 0 to 7 gave 5 to 9 before, and give 5 to 10 now.
For a while it took the mean of three seeds, which was weaker. It has its one seed again, and [the cause is fixed](views-asked-of-collectors.md).
