# A vote that a restored disk forgot stayed good for ever, and lost an acknowledged update

A model tester found it. The documents had admitted it.

**How it showed.** An owner and one other site voted for an update. The owner was cut off, and the other was restored from a backup. It mustered with the remaining two, became ready, and the three went on without the update.
Only then did one of them turn liar, and give the owner the third vote. The owner acknowledged, and no later scan had the update. At no time was more than one site faulty.

**Cause.** A muster hears n−f locks, so it can miss the one correct member that shares a forgotten vote. An owner acknowledged on any certificate, however late. A scan that had long had its answers returned one too.

**No fix is both free and without clocks.** The owner hears from no one but the liar, and what it hears is what a slow, faultless run sends. So it must either ask again, or go by the time.

**Fix (R17).** An owner whose certificate comes over 5 s after it signed acknowledges only after a scan of its own shows the entry. A member that has mustered is ready only 6 s after it has caught up, so a quicker certificate has no vote
from a member that has been restored and is ready again. If the scan lacks the entry, the owner offers it again. A scan whose view comes over 5 s after its poll polls again.

A node may still hold such a certificate for a while. The view after it may then be lower in a slot, so that forces a checkpoint, and an owner that sees its entry a second time does not take it for a twin's.

**It assumes** that the owner's clock counts 5 s while the restored member's counts 6. The node's clock stands still while its machine is suspended. Nothing else rests on this: with no liar after a restored disk, any clock will do.

**Tests.** `crates/sim/tests/traces/forgotten.rs` runs the case on the real core, for an update and for a scan. `crates/sim/tests/model/late_votes.rs` searches an abstract model with time, and breaks with no scan or with a slow clock.
The weakenings are `acknowledge-when-overdue`, `trust-a-late-poll` and `add-to-a-view-passed-over`.

**Cost.** After a blackout the nodes serve as soon as before, but report ready 6 s later. An operation that has already taken 5 s takes one more poll. So an update now needs polls if it is that slow, and those need round trips of under about 3 s: at 3.6 s under load, a model tester saw a watch lag 26 to 34 s (8 to 10 in 0.2.0), and operations miss 18 s.

**Tried.** Shorter bounds, which need no wait for readiness, since a muster comes late enough. At 400 ms four of the simulator's timing tests failed: on slow links updates took up to 25% longer, and one passed 5 s. At 2.5 s that one still did.
Confirming every update is the bound 0, so the way without clocks would make stalls. A counter outside `data/` was not tried: a machine that is rolled back takes it along.

A model tester found that a change of the roster ended the wait for readiness, which is now carried over, and that `submit` was refused during it.

## Four corners of the same bug

Model testers showed them. Each takes a restored disk and then a liar.

- A second start that needed no muster ended the wait.
- A folder from before its first start looked like a new one, and did not wait.
- A watch showed the late certificate's view, and then one that did not cover it.
- A scan that was late twice running returned its first view if the second covered that. A view can be covered by a later one and still be no part of the chain.

**Cause.** The rule had an exception wherever it cost something, and each exception trusted what a node cannot know.

**Fix.** Two rules with no exception. Every start waits. And no client gets a view that is not dated: fresh for a poll that was sent at most 5 s before its *certificate* came. Nodes poll about once a second anyway, so
a watch usually waits for nothing. Going by the certificate, and not by the values, is what lets a thin link finish its scans. For that a scanner now goes on polling every 2.5 s while it waits for a view.
Polls of the last roster date the first views of the next, since a quorum that answered had not handed over.

**Tests.** In `forgotten.rs`: `every_start_waits_though_it_needs_no_muster`, `it_acknowledges_no_update_after_a_folder_from_before_its_first_start`, `no_watch_shows_it` and `it_answers_no_scan_that_is_late_twice`.
On real processes, `a_restored_node_is_ready_only_6_s_after_its_last_start`. The model in `late_votes.rs` now has second starts and dated views, and breaks without either rule.
The weakenings are `ready-at-once`, `date-by-any-poll` and `watch-an-undated-view`. The kernel did not change.

**Cost.** Every node of a fleet of four or more is ready 6 s later after every start, the first included. It serves meanwhile. So a rolling restart takes 6 s more a step, and so does each start in a test.
A watch and the overview begin up to 1.3 s later after a start, and pause while polls fail.

**Not used.** A mark in the log: a second restore, or an empty disk, takes it along. Sparing a new fleet: a site that starts a moment late sees rounds that an earlier life of its own may have voted in.
Dating a view by a later one that covers it, which was the fourth corner.

## A pause that no clock counts

This stays open (`known_issue_a_pause_that_no_clock_counts_dates_a_forgotten_vote`). The owner sees the messages and the times of a quick, faultless round, in which it must acknowledge.
A poll after every certificate would close it for updates, and was built and reverted. That test then held, but 6 of the 17 in `crates/sim/tests/thin_voters.rs` failed, some with waits of 5.2 to 8 s and no fault but a thin link or a bad sponsor.
In `stillframe-sim measure -n 100 --real-work`, acknowledgments went from 91 to 116 ms at the median. A scan would need a poll after its view's certificate too, which a busy fleet overtakes each time. That was not built.

The other end was tried too, in the commit "Try to settle a restarted voter by the others' word, and not by a clock". A restarted voter stayed among the f until every other had signed a certificate from its floor on, which a paused owner cannot do.
But a paused voter looks like a dead one. With one of four down, the restarted one was still not ready after a simulated minute of rounds, so `/readyz` would fail and every rolling restart would stop. It would not have covered guests either, which sign no certificate. It was reverted.
The expected failure did not judge it, since that test's certificates name the paused owner.
