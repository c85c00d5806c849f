# Slow readers failed the scans of a quick client at the same address

**Found by** a model tester, in [a fix since 0.5.0](readers-lose-their-connections.md). 32 HTTP/1.1 clients behind one address read scans of 560 KB at 400 kbit/s each. A third of another client's scans there were refused, and its update-then-scans took up to 7 s, at an idle node. So were 2 to 4% of the scans of 64 clients that were 200 ms away, and half of those of 200 local ones.

**Cause.** One address's connections share a line of 16, in which an answer kept its place for as long as any byte moved. But the line is there to save memory, and those clients shared no link.

**Fix.** An answer counts in that line until it has begun, and so is charged for. After that it counts only while the node is short of memory for its clients.

**Not chosen.** Our first fix let an answer count for 300 ms, which still allowed only about 50 a second. A line apart for connections that have read slowly would not help clients that open one for each call.

**Cost.** Many calls through one slow link share it, as in 0.5.0, and so all end late.

**What is left.** The 200 local clients, which pause before they read, still have a tenth of their scans refused. [The line's order was the cause](line-refuses-a-closed-loop.md). The far clients have none refused.

**Test.** `slow_readers_hold_up_a_neighbour`.
