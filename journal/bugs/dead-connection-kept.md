# A Rust client went on using a connection that had gone silent

**Found by** a model tester, by reading. After a silent failure of its path, every call timed out until a ping had failed, 10 to 20 s later.

**Cause.** Only a failed ping ended a connection, which was also all that kept updates in order.

**Fix.** [Tickets](late-update-undoes-newer.md) keep the order now. A node answers every call before its deadline, so a call that hears nothing for its whole time, of a
second or more, makes the next call dial again.

**Test.** `a_connection_that_lets_a_call_time_out_is_not_used_again`.

**Cost.** A node that is too busy to answer gets one more connection from each client for each timeout's length.
