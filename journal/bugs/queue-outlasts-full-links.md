# Updates stalled for seconds after full links had cleared

**Found by** a model, with the simulator's seed 540485. Among 14 members with 64 KiB values, an update took 6.7 s although a quorum had had free links for 5 s.
The least caps of that seed are not needed: with the usual ones, 14 members whose links had carried 1 Mbit/s stalled in each of 12 seeds, for up to 7.7 s.

**Cause.** The [measure of a link's queue](large-values-fill-links.md) keeps its peaks, and faded by a quarter of a second each second, whatever the tracers found. A queue of 4 s so stretched every wait for 16 s.
Voters waited twice its length before they fetched what a cut lacked, and owners as long between entries. Among up to 12, it faded by an eighth with each entry, and entries were twice its length apart. Seven members took 5.2 s.

**Fix.** Among many, the queue is forgotten once no tracer has met any for 4 s, the time in which other measurements lapse. Among few, an entry that meets none halves a queue of over a second.

**Tests.** The three in `crates/sim/tests/cleared_links.rs` fail without it.

**Attempts.** The figures are simulated, in seconds. The first column is the longest wait from 5 s after the links clear, among 14, 16 and 25 members. The second is the longest update of
`largest_values_on_full_links_finish`, over 12 seeds.

| Among many | After clearing | On full links |
|---|---|---|
| Before | 9.1 | 29 to 56 |
| The queue fades four times as fast while tracers meet none | 1.9 | 19 to 139 |
| It is forgotten when they have met none for 2 s | 0.9 | 30 to 106 |
| For 3 s | 1.9 | 29 to 74 |
| For 4 s (**kept**) | 2.9 | 29 to 58 |

Among few, halving a queue of any length was dropped. Telemetry on 0.5 Mbit/s has many entries that meet none, and the longest update among seven rose from 3.6 to 5.5 s to 3.9 to 8.6 s, over six seeds.
With the bound of a second, those runs and three other loads on full links gave the same figures as before.

**A second cause,** from a model tester's lead with 13 real nodes 300 ms apart, where 15 of 26 small updates failed after large ones had filled the links. A tracer was given up after the longest queue that its owner's last value explains.
For 100 bytes that is 48 ms, so on far links none came back in time, and the queue stood for 16 s. A tracer now has at least the time that it needs with no queue.
`no_small_update_stalls_on_far_links_that_large_ones_had_filled` fails without that, with an update of 11 s.

**What was left,** until [tracers travelled both ways](../tracers-both-ways.md). With round trips of 600 ms among 13, or 300 among 25, updates still take up to 7.2 and 6.0 s in the first seconds, in six and two seeds of eight. With links that were never full, none stalls.
Among 25 it is over 2 s later, and among 13 not after 5. The cause was not traced, and no fix was tried.

With 13 real nodes 300 ms apart, the lead's case then held (0 of 394 failed, one run). A harsher one, `small_updates_wait_after_full_far_links`, still loses updates that begin up to 6.7 s after the links clear.
There the sockets go on sending old values for 6 to 10 s, at the rate that TCP had learned.

A model tester found the like on real nodes with f sites down, among 13 to 25. The first update succeeded 6.4 to 16.8 s after the links cleared (16.0 s in the one run before the fix), partly behind TCP's own backlog.
The simulator shows it in 4 of 12 seeds, with updates of up to 7.3 s. A like case with four others down had 8.1 s. There the queue was forgotten after 5 s, and cuts and shares then went round for 6 s more with no seal.
A bare quorum needs all its voters on one cut, and the long round had made each vouch ever more slowly. With that pacing switched off, two of its four seeds still stall, for 5.3 s. The pacing keeps liars from making seals faster than a quorum can vote, so it stays.

**Cost.** None was measured. A link that is full again after 4 s of quiet is measured afresh.
