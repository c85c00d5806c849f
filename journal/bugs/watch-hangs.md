# `stillframe watch` hung for ever when its node went silent

**Found by** a model tester, who dropped a node's packets as a power cut does.

**Cause.** A Rust watch had no deadline, and relied on HTTP/2's pings. The library sends none once the `Client` is dropped, and the command drops it at once.

**Fix.** A watch fails after 15 s without a view or a heartbeat. It counts ticks while `next` waits, and the count outlasts a cancelled call.

**Test.** `a_watch_ends_when_its_node_is_silent_but_not_when_it_is_quiet_or_unread`.

**Cost.** None.

**Dropped.** A deadline from the last frame would end a healthy watch whose runtime was blocked, as the command's is while its output is full. A timeout within each call would
never end one whose caller cancels sooner.
