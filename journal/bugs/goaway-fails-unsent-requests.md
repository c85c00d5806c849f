# The Rust client failed requests that a closing connection had turned away

A model tester found it with nginx, which sends GOAWAY after 1,000 requests on a connection.

**How it showed.** With no fault, ten of ten feeds of 600 lines to `update --lines` exited 3, and the last lines were never sent. Release 0.2.0 failed only past 1,000 lines: a ticket now makes each line two requests.

**Cause.** `Transport::send` failed each request that was queued on the closing connection or that GOAWAY refused, though it had no effect.

**Fix.** Such a request goes on a new connection, with the same ticket and deadline, 32 times at most. One that the connection took is never sent again.

**Tests.** `tests/clients/proxies.rs`. Five feeds of 5,000 lines also passed through nginx.

**Cost.** Requests that are sent again can change places. Tickets keep the newest value in the slot, but about 10 of 5,000 acknowledgments had a lower seq than the line before.

**Left.** hyper reports a refused request just as it does one whose head has left without its body. An update to the empty value needs only its head, so unless it was still queued it is not sent again, and its outcome is reported as unknown.
