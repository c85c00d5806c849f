# A crowd that did not read had a healthy writer's connections reset

**Found by** a model tester. Beside 400 unread answers, a quarter of a writer's 64 KiB updates ended in a reset. Release 0.1.0 failed none.

**Cause.** Past 48 MiB every connection counted as stuck, and those that had filled a turn's ration went first, however little they held.

**Fix.** Those that have been stuck for a second always go first. If there are none, the ledger sorts connections into kinds, by rights, by whether they keep sending and by whether an answer is on its way.
It closes one of the kind that holds most. Among answers that is the one most overdue, by the longest pause that its reader has come back from.

**Tests.** `a_crowd_that_has_just_stopped_reading_costs_no_writer_its_connection` and `nor_a_distant_reader`.

**Cost.** None seen.

**A first try** only spared the kinds that hold little. The writer was safe, but of three scanners that read at once beside the crowd, six calls in 20 s were still reset: the old measure of cost goes by
what a connection has held lately, and a fresh crowd has held nothing yet. With the measure of lateness, none of 21,000 was.

**A new connection** had no pause to go by, so a distant reader in its first round trip looked just like the crowd. A model found that in the code.
The ledger now begins with the round trip that the kernel measured in the handshake, and closes connections first from addresses that hold much. The test is `nor_one_in_its_first_round_trip`, which fails without either rule.

**Left.** A crowd that has the reader's rights, address and distance cannot be told from it in that first round trip. Behind a proxy, all have the same address and distance.
`known_issue_a_crowd_just_like_a_new_reader_has_it_closed` shows what the two rules leave. Until the reader's first acknowledgment the node has seen the same of both, and the crowd chooses where among them the reader comes.
So no choice of whom to close can spare it. A node that closed none would have to keep it waiting behind the crowd.
