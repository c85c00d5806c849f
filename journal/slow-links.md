# Slow and lossy links, and hedging the tail

**The problem.** With 80 ms between *every* pair of nodes, rows are not local and a wave takes some 16 hops. All figures here are simulated: 144
nodes, telemetry, 20 Mbit/s, Poisson arrivals, one run each, p99 in ms. The simulator holds a connection up for a retransmission timeout at each
lost packet, which is harsher than TCP with steady traffic.

| Change | No loss: scan / acknowledgment | 0.5% loss |
|---|---|---|
| At first | 991 / 7,247 | 1,017 / 7,191 |
| Timeouts count the round trip within a row (`3e0c96a`) | 291 / 2,069 | 744 / 5,927 |
| Gather polls for longer, stop waiting for stragglers, skip claims (`37c9d01`) | 323 / 1,479 (with claims) | 586 / 2,545 |
| Every poll through two portals (`5448681`) | not run | 453 / 2,101 |
| Two portals only where the row is far (`fd64bb2`, kept) | not run | 431 / 2,429 |

**The wrong guess** was that loss was the trouble. The first row is no better without it: nodes took an ordinary wave for a failed lead, and
spent their time on pleas and changes of lead.

**Hedging everywhere** (`5448681`) was also run on a fast network of 256 nodes. Scan p99 went from 53 to 51 ms, for 22.4 messages an operation
against 20.2. That is not worth it, so there a second portal is used only when the first is late. We did not build a UDP or QUIC lane.

**What remains.** The targets are 400 and 750 ms. A scan is six hops, or 240 ms, before any loss. An update waits for one wave and rides the next,
which is over 1,000 ms in hops alone. To reach 750 ms, heads and the lead must be on fast links, or values must skip the seal's round trip.
