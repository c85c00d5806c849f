# A client took a stale scan from a restored backup

**Found by** a model tester. A fleet of one grew to four, and the founder's first backup was started while the rest were paused. It gave a scan of round 2 to a client that
had seen roster 3, and acknowledged an update that was lost. [The node cannot tell](earlier-roster-serves.md), but that client could have.

**Fix.** Answers name their cluster and round, and requests carry the highest round that the client has seen: its [floor](../../docs/api.md#floors). A node below it waits, and then
fails that request before an update has any effect. The client checks the answer too.

| Choice | Why | What lost |
|---|---|---|
| A header | The bodies stay as they are, and so does what `verify` reads | A field in each body: an acknowledgment has no round, and the cluster's name would be unsigned text in a saved proof |
| A floor belongs to an address and a cluster | Nothing signs it, so a huge round must shut the client out of that node alone | One for each cluster: one liar would bar every node. One for each slot: a liar can name another's |
| A file, by default | The blackout that calls for a backup also restarts the client | Memory alone |
| Libraries write it once a roster, and commands once a round | A command has no other memory | A write for each round in a program that runs for months |
| Each floor is the name of an empty file | Programs that race cannot lower it, and nothing is torn | One file, which needs a lock in two languages |

An update that waits for its floor gives up its turn on the connection. Otherwise one wrong floor would stall every client behind the same proxy.
A watch now sends equal slots again in a later round, because its client drops a view that a scan has overtaken.

**What is left.** A client that never saw the later roster cannot tell, and neither can one whose state folder was restored with the node's.

**Tests.** `floors` in crates/api/tests and tests/clients, and python/tests/test_floors.py. The rig's clients keep no floors, or they would hide a node's stale answer.
