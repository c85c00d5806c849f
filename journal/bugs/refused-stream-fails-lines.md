# The Rust client failed requests that a proxy had no room for

**Found by** a model tester, with nginx limited to 16 streams and 50 ms away. Five of five feeds to `update --lines` failed with no fault, and three left the slot on an older line.

**Cause.** The client sent 100 requests on a new connection before it had read the limit, and took REFUSED_STREAM for an unknown outcome.

**Fix.** It has one request open until it has read the limit, and sends a refused one again on the same connection after 50 ms. An update to the empty value now has an empty
body after its head, so it too can be sent again after a GOAWAY, which [the earlier fix](goaway-fails-unsent-requests.md) had left out.

**Tests.** `a_refused_request_is_sent_again_and_one_that_was_reset_is_not` and `requests_that_a_closing_connection_turns_away_go_on_the_next`.

**Cost.** On a new connection, calls that overlap the first wait one round trip.
