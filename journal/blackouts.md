# A blackout of 600

**Problem.** All 600 nodes of the fleet were killed under the full load, and started again a second or two later. They did not come back: after 30 s the machines were still full, and no scan had finished.
Smaller clusters and the simulator had shown nothing, since there the work of a start fits. Status and the counts of messages by kind, read every 2 s, showed four storms that fed each other.

| Storm | A node's share | Fix |
|---|---|---|
| Everyone else seemed absent, so each node took itself for its block's only hub | 2,700 questions and answers a second | No one is excused while over 100 and half seem absent |
| Each node asked all 599 again every 0.7 s while it rebuilt, and scanners kept hedging | 650 and 370 messages a second | A rebuilding node asks a dozen. A starting scanner asks once in 2 ms a voter |
| The test for NAT timed out, so nodes took themselves for hidden, and knocked and forwarded | 5,000 messages | The test allows 25 ms a voter, and eight diallers outweigh it |
| A request for a shard timed out before its handshake ended, and went to another peer | 1,200 connections | It allows 4 ms for each voter beyond 100 |

| Build | From the restart to the first scan | To the first update |
|---|---|---|
| The first fix alone | Over 30 s | Over 30 s |
| With the second, and the eight diallers | 14 s | 19 s |
| All | 5.7 s | 7.3 s |

Each is one run. The last sites were served after about 14 s, against a target of 3, and the last release took 1.6 to 5.7. What is left is two inquiries from each to all, and about 300 connections a node for shards.

The first fix at first held for any size. That moved the start of every simulated run, and two tests of slow links, which sit close to their limits, then failed (5.16 s against 5, for one).
It now leaves fleets of up to 100 as they were, where the storm is small.

**Weak points.** The waits are scaled by the fleet's size, and not by anything measured. No test covers these fixes: it takes hundreds of nodes on machines that are short of processor time, and the simulator's
machines run 64 times as fast until every member votes.
