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

**Cost.** After a blackout the nodes serve as soon as before, but report ready 6 s later. An operation that has already taken 5 s takes one more poll. So an update now needs polls if it is that slow, and those need round trips under 4 s.

**Tried.** Shorter bounds, which need no wait for readiness, since a muster comes late enough. At 400 ms four of the simulator's timing tests failed: on slow links updates took up to 25% longer, and one passed 5 s. At 2.5 s that one still did.
Confirming every update is the bound 0, so the way without clocks would make stalls. A counter outside `data/` was not tried: a machine that is rolled back takes it along.

A model tester found that a change of the roster ended the wait for readiness, which is now carried over, and that `submit` was refused during it. The wait is not on disk, so a second start within it that needs no muster ends it too. That is open, and `tests/open/restores/second_start_ends_wait_after_restore.py` shows it.
It needs a mark in the log, or the same wait after every start. Neither was tried.

**What is left.** Each still takes a restored disk and then a liar, and has a `known_issue_` test in `forgotten.rs`.

- A watch at the cut-off node may show the late certificate's view, and then one that does not cover it. A watched view has no poll to date it.
- A scan that is late twice running returns its first view if the second covers that. The first may be the late certificate's, which another scan's view may not be comparable with. Without this, a site whose views always take 5 s would finish no scan.
- A whole folder that is restored from before its first start looks like a new one, and is ready 6 s too soon. Otherwise every new fleet would wait as long.
