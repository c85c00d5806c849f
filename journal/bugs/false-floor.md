# A false round shuts clients out of that node

**Found by** a model tester.

**How it showed.** By reading. After a node has named a huge round, the commands get `behind` there until the floors are deleted.

**Cause.** A client has no roster, so it cannot check a round. A mended liar then looks just like a node that was restored from a backup, which is what floors are there to refuse.

**Fix.** None: this is open. Floors that lapse, or that a node can waive, were dropped on paper, since a restored node would get past them too. A cure needs the roster and a check of a certificate in both clients, and was not tried.

**Tried.** The commit "Try to ignore a floor that no fleet can reach" made the test pass, since that names round 2⁶⁴−1. With round 10⁹ it failed as before, so a liar loses nothing. It was reverted.

**Test.** `test_a_node_that_once_gave_a_false_round_can_be_used_again` is expected to fail.

**Cost.** None.
