# Tracers that travel there and back, and count while they are out

**Problem.** After full links cleared, updates went on timing out, and on full links they took 6 to 18 times as long as a wave. Three measures each remembered a queue:
the gauge's peak, the fetcher's `backlog`, and the guess from late bundles. Traces showed what they were holding back. With a timeout of 14 ms, a voter asked one owner for the same 64 KiB eight times in a tenth of a second.

**Design.** There is one measure. A tracer and its echo both travel in the bulk lane, so they meet the queues of what a node waits for, and not only of what it sends.

- Tracers go four times a second while there is a sign of a queue, and one counts for as long as it is overdue. So a queue shows while it builds up.
- The peak is remembered for 8 s, but it stretches a wait only while some neighbour is overdue. A wait for values ends once every neighbour has returned a tracer that left after it began.
- A tracer that never returns leaves no memory, so an outage is not taken for a queue. Absent neighbours do not count. That makes pilots needless.
- A peer that owes an answer is sent a tracer in place of the request. Only its echo, which shows that the answer was lost, has it asked again. The fetch of a hand-over had receipts for this, and now uses tracers.
- A node that is three rounds behind traces whatever the size of its own values. That replaces `backlog`. Over six rounds behind, it asks for no batches, which its peers have forgotten.

Three kinds of message went: `Pilot`, `WantReceipt` and `Receipt`.

## Figures

Each is the longest update in simulated seconds, for the median seed and then the worst. The first three cases count from 5 s after the links clear, and are the tests of `cleared_links.rs` and `cases/large_values.rs`,
with 12, 12 and 24 seeds. The others have 6 seeds: 16 members on 2 Mbit/s with 16 KB and with 64 KiB, and 7 members with 64 KiB. "Never" is an update that did not end in the run.

| Design | 600 ms apart | Bare quorum | Changing links | 16, 16 KB | 16, 64 KiB | 7, 64 KiB |
|---|---|---|---|---|---|---|
| Before | 6.1 / 7.1 | 4.1 / 5.3 | 1.6 / 6.5 | 23 / 45 | 74 / never | 9.0 / 9.2 |
| Before, but answers overtake bundles | 5.4 / 7.1 | 4.0 / 4.8 | 1.4 / 42 | 20 / 22 | 40 / 44 | 15 / 18 |
| That, with no `backlog` or queue in the lingers | 5.4 / 7.2 | 3.7 / 4.2 | 1.5 / 3.6 | 23 / 25 | 46 / 69 | 20 / 21 |
| [Room, by acknowledgments](link-room.md) | 5.2 / 7.7 | 3.7 / 4.5 | 4.1 / 12 | 7.7 / 35 | 35 / never | 6.4 / never |
| That, with answers first and one entry out | 6.0 / 8.4 | 4.5 / 6.4 | 4.5 / 8.4 | 12 / 20 | 62 / 69 | 9.9 / 11 |
| That, with no `backlog` | 4.8 / 7.9 | 4.0 / 4.9 | 5.2 / 7.0 | never | 104 / never | 18 / never |
| Tracers both ways, with a memory of 1 s | 4.5 / 7.0 | 3.5 / 5.1 | 0 / 0 | 5.5 / 6.0 | 20 / 38 | 12 / never |
| And a longer memory, which returning tracers set aside | 4.5 / 4.7 | 3.5 / 3.9 | 0 / 0.6 | 5.6 / 6.0 | 18 / 19 | 7.3 / 12 |
| And none from lost tracers | 4.5 / 6.8 | 3.0 / 3.7 | 0 / 0.1 | 5.7 / 5.7 | 20 / 23 | 10 / 22 |
| And no repeated request, and chunks that allow for the queue | 4.5 / 6.8 | 3.2 / 3.8 | | | 17 / 21 | 9.5 / 12 |
| And [the advocate's fix](bugs/advocates-end-every-round.md) (**kept**) | 4.5 / 4.8 | 3.3 / 3.8 | | 5.6 / 5.7 | 18 / 19 | 9.3 / 12 |

A wait of 0 means that every operation had ended within those first 5 s. With links that were never full, the first case takes 4.5 s too, so it has little margin, and **is not cured**.
Once the timetable had changed again, one seed of 24 took 5.9 s: its voters differed over whose turn it was, and a stand-in cost a second. Its test has 96 seeds, so that it meets such a one.
The last column is a little worse than before. From the last two rows on it has 12 seeds, and the first column 24.

## Real connections

`small_updates_wait_after_full_far_links` has 13 real nodes 300 ms apart. After their links clear, TCP goes on sending old values at the rate that it has learnt. With the new tracers it still failed in three runs of five, and 0.3.0 in its one run.
A bundle now replaces the bundles that wait for the same connection and have no other slots. With that it held in six runs of six. The machine was overloaded in all of them. The simulator has no such queue.

## What failed

- **Answers that overtake bundles.** The simulator let them pass all queued bundles, which is more than a node can do once its sockets hold them. Even so the gain was mixed: a copy then overtakes the push that it duplicates. It is not in.
- **Room by acknowledgments** lost again. It sees only a node's own uplink, and a node that waits for others sends little.
- **Signing whenever no tracer is overdue** starved the members that others send to last. An owner now waits only for the tracer behind its own entry.
- **Spacing entries by one queue in place of two** took 3.2 s in the fourth column, but up to 60 s in the fifth.
- **Remembering tracers that were lost** failed `a_voter_that_is_full_of_shards_still_ends_the_round`: a dead liar kept an outage's 4 s in force.
- **Tracing only for a node's own large values** failed `a_liar_keeps_pinning_snapshots_while_a_slow_node_fetches_one`. A thin member filled its own link with answers that it had given up on.
- **Asking the cutter first for an old entry** was tried when a seed of `a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips` met one that only the cutter had. Its update went from 7.4 s to 5.6. Leaving absent owners out of such cuts took 3.7, and was kept.
- **Probing, or no pleas to all, while links are full** gained nothing.

**Cost.** Up to 88 small messages a second at a node that traces. For 4 s after links were full, one liar among its neighbours can keep the measured queue in force.

## A further attempt at 600 ms

Where round trips are over 500 ms, an owner that had missed the wave signed at once, and did not wait for the next. Over seeds 0 to 35 of the test's fleet, the median seed still took 4.5 s. Two took 5.3 and 5.8 s, where none had taken over 4.9. It was not kept.
