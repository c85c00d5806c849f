# A fenced update that timed out shut its writer out of a quiet fleet

**Found by** a model tester. After one 504, every update got 409, although each followed a new scan.

**Cause.** The fence was used up when the update was queued. An update that is cancelled before it is signed brings no round, so no scan showed a higher fence.

**Fix.** An update holds its fence while it waits, and uses it up only when it is saved. If it fails, the next may take the same fence. The failed one is ahead of that in the
queue, so it cannot undo it. Step 0 of a stamp is freed in the same way.

Freeing the fence proved wrong: see [fence-serves-twice.md](fence-serves-twice.md).

**Test.** `an_opening_that_fails_leaves_its_number_to_the_next`, and the one named there.

**Cost.** None.

**Dropped.** Never cancelling a fenced update also brings a round, but a node without a quorum then fills its queue, and a scan just after the failure still shows the used fence.
