# The margin counted dead members after a start or a pause

A model tester killed three of seven nodes, and six seconds later restarted or resumed a fourth. For 2.5 s it reported a
margin of up to 2, and once that it was ready.

**Cause.** A message or a certificate counted as a sign of life at the moment it arrived, although it may have waited in
a socket, or been fetched long after it was made.

**Fix.** An answer to a poll counts from when the poll was sent, which the nonce proves. Any other message counts unless
it arrives within half a second of a pause. A certificate counts only once the node has been in touch with a quorum for as
long as a sign of life lasts. See `crates/core/src/node/vitals.rs`.

**Tests.** The two `members_that_died_…` tests in `crates/sim/tests/readiness.rs`.

**Cost.** A node is ready after a start only once a quorum has answered one of its polls.

**Rejected.** Counting polls alone. On slow or busy links a poll takes seconds, and the margin would flap while members vote.
