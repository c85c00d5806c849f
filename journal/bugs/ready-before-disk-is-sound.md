# A node said that it was ready while its disk was still empty

**Found by** a model tester. The roster changed while a site with a new, slow disk caught up. It reported ready, a blackout followed in which one other site lost its disk, and the fleet stayed down.

**Cause.** A node that enters a roster with a hand-over votes at once. Every other change of standing waits for its checkpoint before it is reported, but this one did not note the write.

**Fix.** Until that checkpoint is synced, the node reports the standing that its disk had. A node that was ready stays so.

**Test.** `a_member_that_enters_a_roster_is_no_readier_than_its_disk`.

**Cost.** None.
