# Four unread watches stalled every call of a Rust client

**Found by** a model tester. Once 32 MiB of views were unread, every update and scan of that client timed out.

**Cause.** Watches shared the client's HTTP/2 connection, and four of them could hold its whole window.

**Fix.** Each watch has a connection of its own. It still holds at most 8 MiB.

**Test.** `watches_that_are_not_read_hold_up_no_other_call_of_their_client`.

**Cost.** A connection for each watch.

**Dropped.** A larger window only raises the number. And a node that closes a connection for its unread views would end the client's other calls with it.
