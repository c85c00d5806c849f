# Displays whose network failed took a node to 460 MiB

**Found by** a model tester, with 1,000 watches. Nearly all of it was in the kernel's send queues, most of those of connections that the node had closed.

**Cause.** Only unsent bytes were capped, and not those that awaited an acknowledgment. An evicted connection was closed in the ordinary way, so the kernel kept its queue.

**Fix.** The queues share 32 MiB beyond 96 KiB each, by their true lengths. Past that a write waits, and a connection whose share has not moved for 2 s is closed. An evicted connection is reset.

**Tests.** `idle_connections_hold_nothing_and_a_stuck_queue_is_bounded_and_then_closed` and `only_an_evicted_connection_is_reset`. The floods now count closed sockets too.

**Cost.** The project's one line of unsafe code, for the `ioctl` that gives a queue's length. While the 32 MiB are in use, a connection is sent 96 KiB a round trip.

**A first try** did without that call. It leased each socket's buffer size for the life of the connection, and fixed the size once the budget ran out. At 64 KiB each of loopback's packets waited 40 ms for a delayed
acknowledgment. And a second model tester showed that 20 idle connections held all the leases, so that a scan of 1 MB from 100 ms away took 2.4 s in place of 0.16.

**Dropped.** Charging the queues in the ledger would close healthy displays, whose views are in flight together.

**A gap in this fix,** from a third model tester. 11,000 clients asked with `Connection: close` and never read, and the closed sockets held 282 MiB. A connection now keeps its place until its
queue is empty, so a newcomer evicts it like any other (`a_close_lasts_until_the_client_has_taken_everything_or_has_gone`).
