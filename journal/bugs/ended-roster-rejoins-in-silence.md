# A node that had served an ended roster rejoined in silence

**Found by** a model tester, on real processes. A fleet of one grew to four, and the founder's first backup was started while the rest were paused. It [served roster 0](earlier-roster-serves.md).
On meeting the fleet it gave no warning, and was ready in 0.2 s. If it had written in the fleet before, it stopped instead, as its own twin.

**Cause.** H3 let a process that had seen one roster answer take itself for older than the next. So it took that roster's first round for r, and kept its readiness. After a quorum of restored disks that is false.
One that was first shown an early certificate of the roster would also have signed a seq again, and been marked a liar.

**Fix (H12).** No floor comes from that argument any more.

| The node enters on | It votes | Its r comes from | It is ready |
|---|---|---|---|
| A certificate | After R11 or R12, as before | An inquiry, as after a start | 6 s after R11 ends |
| A hand-over | At once, as before | Its first scan under the roster | Still. But if it misses a round before that scan, or has proof against itself, as in the row above |

A node that votes at once then asks for the rounds up to r+5. They pass whatever an earlier life can have voted or vouched for, so the next change waits for none (H10).

**Options for the floor.**

| Option | Why not |
|---|---|
| Keep the shortcut until there is proof | The proof may come after the second signature |
| Keep it for a hand-over only, or for a process that saw the decision | A member that lags, or a liar, can replay either. A founder that is given the change again even makes its own. Only a nonce is fresh |
| An inquiry by every member | n² messages at each change, as after a blackout. A scan shares its hubs' questions |
| Every member waits 6 s | No node would be ready after a change |

**Options for the report.** The first idea was to show a node the height of its roster's hand-over. Someone would have to keep every hand-over for good, and it proves too little: the founder served round 2 of a roster that had ended far later.
The node has better proof already, so no message or record changed:

- A later view does not cover the last one that it holds of an earlier roster. R16 keeps that on disk, so this outlasts a restart.
- Its slot shows an entry, from its floor on, that the process did not sign.
- A certificate or hand-over has a vote of its key that it did not cast, or the roster had no quorum without it.

A lost update is either above what the slot shows later, or is not. So one of the first two always tells its owner, if that has run since.
A node that only answered scans may have no proof. Nor has one that was restarted before it met the fleet, if later values cover all that it lost.

**Cost.** After a change, updates wait for one or two more rounds. A member that was behind during it is not ready for 6 s, though it serves.

**Wrong guess.** The first version read the process's own entries after it had moved them away, and accused a member that had only been cut off. Every search and seed now fails if a correct member makes the report.

**Tests.** `overruns` among the kernel's cases and among the traces.

## A member that was fed every round skipped the wait

**Found by** a model tester, from reading. A restored member that got the hand-over and then every round in turn, with no proof among them, stayed ready. An earlier life may have voted in the round that follows.

**Cause.** Readiness crossed every change, on the ground that a process which saw the last roster answer is older than the next. That fails only if all who are in both the closing and the answering quorum are faulty. They are more than the old f, but may be within the new one.

**Fix.** Readiness crosses a change only if those who keep their keys, among any such overlap, are more than the new f. After any other change each member waits 6 s from round r+4, as after a start.

**Test.** `a_member_that_is_fed_every_round_settles_again_four_rounds_after_its_first_poll`.

**Cost.** After most changes that raise f, retire a voter or replace its key, no voter is ready for 6 s. All serve meanwhile.

## The alert

**Fix.** A node now compares its last view with the hand-over too, which later values cannot hide. With the hand-over's values it checks that they cover its own. Without them it checks the heights, which also shows a node that only answered scans, if its rounds went further than the fleet's did.
Members send the hand-over that they entered on to a peer that is one roster behind, in a note that 0.4.0 already reads.

**Tests.** `a_hand_over_shows_a_lost_view_that_later_values_would_cover`, the test after it, and `a_member_that_missed_a_change_is_shown_the_hand_over_to_compare_with`.

**Cost.** One more signature for each such note, and a pairing for its reader.

## Keeping the hand-over's view

That left a node which was below the hand-over's height, or had missed two changes.

**Fix.** A process keeps the hand-overs that it entered on with their views, up to 32,768 slots in all. A node that has left a roster without its hand-over keeps its own last view, asks one voter after another, and compares the two. It uses notes that 0.4.0 already reads.

**Tests.** `so_does_one_whose_loss_only_the_hand_overs_view_shows`, `a_member_that_missed_the_hand_over_compares_with_its_true_view_later`.

**Cost.** Up to 1.3 MB of memory, or twice that with claims. A voter that missed a change fetches one view, of 24 KB among 600, or asks 16 voters in vain.

**Left.** The views are only in memory, so there is no alert if all who are asked have restarted or joined since the change (`known_issue_a_restart_and_a_later_value_hide_an_ended_rosters_service`). Saving them would take a new disk format, and was not built.
Nor would it end the bug: later values under the old roster can cover a lost one too, and a scan leaves no trace. The node's disk is then the same as a backup that was made while the roster held.
