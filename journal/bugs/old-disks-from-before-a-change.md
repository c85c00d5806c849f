# Over f disks from before a change keep the fleet down until a restart

**Found by** a model tester, on real processes. It is open, is beyond f, and gives no wrong answer.

**How it shows.** Four sites grow to five. After a blackout, `data/` is restored at two. Those enter the later roster by `roster.proof`, as on empty disks, and three sound ones are no quorum.

**Why it stays.** An empty disk may have signed any certificate. To cover the last one, the sound members must include a correct signer of it, which takes n−q+f+1 of them. That is 3 of 5,
so this one case could be served. But it is q itself at 4, 7 or 600 sites, where the same fault must stall. A muster of that size would need a new argument for R11's floor too,
for a gain of one site at some sizes. Letting the restored disks vote under their old roster is [the stale answer](earlier-roster-serves.md) that `roster.proof` prevents.

**A second look** found that it is unsafe at five too. This was argued, and not run. Three sound members make no certificate, so the two restored ones would have to vote in the round in which they may have voted before.
A liar that kept their old votes for one ballot adds its own and one sound member's. It adds its own and the other sound member's to their new votes for another. Both have four votes, and neither need cover the other.

Two rivals that are both chosen are the same kind. Members have closed for different successors, and letting one reopen would undo H1, on which the absence of forks rests.

A [restart](../../docs/roster.md#restart-after-a-disaster) brings the fleet back, with all that the intact disks hold.

**Test.** `old_disks_from_before_a_change`, which is expected to fail.
