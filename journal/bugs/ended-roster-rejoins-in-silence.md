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

**What is left.** A restored member that is fed the hand-over and then every round in turn, with no proof among them, stays ready without R17's wait. That takes a liar, or a roster that has had only one round.

**Cost.** After a change, updates wait for one or two more rounds. A member that was behind during it is not ready for 6 s, though it serves.

**Wrong guess.** The first version read the process's own entries after it had moved them away, and accused a member that had only been cut off. Every search and seed now fails if a correct member makes the report.

**Tests.** `overruns` among the kernel's cases and among the traces.

## Why the rest stays open

- **The wait.** A member that is fed every round hears just what a correct one hears whose first poll is slow, and an earlier life may have voted even in the first round. So only a wait at every member closes it. No node would then be ready for 6 s after each change, to guard against a second fault after a restored quorum (`known_issue_a_member_that_is_fed_every_round_does_not_settle_again`).
- **The alert.** A disk that served after its restore is the same as a backup that was made just after the same service, while the roster still held. Only the hand-over's view could tell them apart, and nobody keeps that for good. A scan leaves no trace even there. An alert on every such disk would accuse each plain restore (`known_issue_a_restart_and_a_later_value_hide_an_ended_rosters_service`).
