# Under overload, none of the Rust client's updates succeeded

**Found by** a model, with `scripts/bench/goodput`. A node served 2,500 updates a second, and none of 5,000.

**Cause.** Requests beyond a connection's 1,024 streams waited in the client, oldest first and with no bound. An update passes that queue twice, so each ran out of time in it.

**Fix.** A call with no body, such as an update's request for a ticket, fails at once if the queue has taken a fifth of its time. [goodput](../goodput.md) has the figures.

**Cost.** Such a call might have succeeded if the queue had then drained.

**Test.** `crowds::a_client_whose_calls_have_long_waited_for_streams_refuses_only_hasty_new_ones`.
