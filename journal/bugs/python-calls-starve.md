# The Python client collapsed past 100 calls at once

**Found by** a model tester. With acknowledgments at 0.5 s, one `AsyncClient` began 400 updates and 5 scans a second. About 3,500 of 4,860 calls failed, and the median scan took 4.7 s.

**Cause.** Tickets, updates, scans and watches waited in one queue for 100 connections. Old updates kept their places, and were sent with almost no time left.

**Fix.** Updates, scans and status calls each have 100 places, and watches take none. When a place is free, the newest call that waits takes it, and the earlier ones share its answer.
That is the node's own rule for updates. It holds for scans too, since a scan that began later is fresh for an earlier one. So the node gets bounded work at any rate of calls.

| Not shared | Why |
|---|---|
| A failure | The newest call may have had a short deadline, or been cancelled. The next newest goes instead |
| A fence, an opening, another writer's step or a lower one | The node may refuse these where it took the later call |
| An answer that was asked for before the call began | It can be stale |

An update has its place in the order from the moment it begins, and asks for a ticket only once it is sent.

The same load now has no failure in 4,860 calls. Scans take 3 ms at the median and 27 at most, and updates 734 and 969 ms. That is one run on a busy machine.

**Not used.** With no limit, 400 updates a second in an outage of 5 s would take twice the node's 1,024 connections. A pool for each kind saves the scans, but updates still time out in their queue.
HTTP/2 needs another library, and [httpx was slower](../python-client.md). None of these was built.

**Tests.** `python/tests/test_crowds.py`.
