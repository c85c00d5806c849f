# The margin misses ports that have closed (open)

**Found by** a model tester.

**How it shows.** Four of seven voters are behind NAT. After five quiet minutes, two public ones close their ports to new connections. The margin is still 2 after 120 s. In a new fleet it falls to 0 in 27 s.

**Cause.** Open connections go on working, so a node learns of it only at the next test of its port. The gaps between those grow from 4 s to an hour, in `crates/core/src/nat/test.rs`.

**Fix.** None has been tried. Shorter gaps would cost more handshakes.

**Test.** `margin_misses_closed_ports` is expected to fail. It closes the ports in the third gap, of 256 s.
