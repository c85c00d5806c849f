# A false round shuts clients out of that node

**Found by** a model tester.

**How it showed.** By reading. After a node has named a huge round, the commands get `behind` there until the floors are deleted.

**Cause.** A client has no roster, so it cannot check a round. A mended liar then looks just like a node that was restored from a backup, which is what floors are there to refuse.

**Fix.** None: this is open. Floors that lapse, or that a node can waive, were dropped on paper, since a restored node would get past them too.

**Tried.** The commit "Try to ignore a floor that no fleet can reach" made the test pass, since that names round 2⁶⁴−1. With round 10⁹ it failed as before, so a liar loses nothing. It was reverted.

The commit "Try to have a node check the certificate that came with a floor" sent the node's newest certificate with each answer. The Python client sent that back with its floor, and forgot a floor that the node showed to be false. A real node then lied once, through a proxy:

| The lie | The mended node |
|---|---|
| Round 10⁹ with a true certificate, or a forged one | Served again |
| The same with no certificate | Stayed `behind` |
| A round of the next roster, with a forged certificate | Stayed `behind` |
| A true round and certificate, and seq 2 in an empty slot | Was refused for that seq |

So a liar loses nothing, and it was reverted. A client that holds the roster was not built, and would do no better against the second lie: an acknowledgment of 0.4.0 has no certificate either, and its floor must hold, or a restored fleet could lose that update unnoticed. The last lie needs a proof of every slot in every answer.

The commit "Try to end a liar's false floors with its key" needed no proof and no new client. A liar is mended by a new key, which it cannot foresee, so a site with a new key gave its floors a new name.
On real processes, one client had round 10¹⁸ from a site. Another had seen an update there. The four voters were put back on disk images from before that update, and the site got a new key:

| Program | The client with the false floor | The client that had seen the lost update |
|---|---|---|
| Before | `behind` | Refused the view: slot 1 had fallen from seq 34 to 20 |
| With the new name | Served | **Was served the old value** |

Keys are replaced in just such disasters, so this turned a refusal into a silent wrong answer. It was reverted.

**Test.** `test_a_node_that_once_gave_a_false_round_can_be_used_again` is expected to fail.

**Cost.** None.
