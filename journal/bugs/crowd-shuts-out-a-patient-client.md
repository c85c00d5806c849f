# A crowd that asked for metrics shut a new client out of a busy node

**Found by** CI on an overloaded machine. In `readers_leave_metrics_unread`, a client with the token got no connection in 30 s. The same happens when the test shares one core with 36 busy loops.

**Causes.** The node made the metrics' text anew for each request, on the server's thread. A newcomer waited 1.2 s behind that crowd, and 0.2 to 0.5 s behind other readers.
And the Rust client dropped a TLS handshake after 10 s to begin another, at the back of the line. So behind a longer line it never connected, whatever its timeout.

**Fix.** Requests that come together share one text, which is made after the last of them came. That wait is now 0.4 s. The client keeps its earlier handshakes beside the new one.

**Tests.** `requests_for_metrics_that_come_together_share_a_fresh_text` and `a_slow_handshake_keeps_its_place_when_another_is_begun`.

**Cost.** A client whose handshakes hang holds one more socket every 10 s, until its call ends.

**Left.** A newcomer still [waits behind a crowd from its own address](flood-delays-newcomers.md).
