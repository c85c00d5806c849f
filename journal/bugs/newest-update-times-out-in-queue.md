# The newest updates timed out in the Rust client's queue

**Found by** a model tester. Of 500 lines for a node 100 ms away, the last 140 failed.

**Cause.** Values left oldest first, so the time went to ones that were superseded already.

**Fix.** A value that finds no room yields to the next, and takes its acknowledgment. If that one fails, it is sent after all, with its lower ticket.

**Tests.** `a_backlog_yields_to_the_newest_value_that_can_be_saved`.

**Cost.** Some values of a backlog never reach the node. One that is sent after all has waited for its successor's failure.
