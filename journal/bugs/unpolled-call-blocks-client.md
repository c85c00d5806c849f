# A Rust call that was not polled blocked its client

**Found by** a model tester. A scan in one branch of `select!` made an update in the other time out.

**Cause.** The call that dialled held the connection's lock, and only its caller drove it.

**Fix.** A call that must wait for the lock or the dial joins the queue, and goes on as a task.

**Tests.** `calls_that_nobody_polls_hold_up_no_other`.

**Cost.** One task for each call that has to wait. It was not timed.
