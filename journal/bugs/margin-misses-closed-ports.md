# The margin missed ports that had closed

**Found by** a model tester.

**How it showed.** Four of seven voters are behind NAT. After five quiet minutes, two public ones close their ports to new connections. The margin is still 2 after 120 s. In a new fleet it falls to 0 in 27 s.

**Cause.** Open connections go on working, so a node learns of it only at the next test of its port. The gaps between those grow from 4 s to an hour, in `crates/core/src/nat/test.rs`.

**Fix.** While any member is hidden, a public one tests its port every 32 s.

**Test.** `margin_misses_closed_ports` closes the ports in what was the third gap, of 256 s.

**Cost.** Five handshakes every 32 s at each public site of such a fleet: by reckoning, 1 to 2 GB a month.

**Left.** In a fleet with no hidden member the gaps still grow to an hour. Ports limit its margin only if about two thirds close within that time, and the first site that finds out has all the rest test theirs.
`known_issue_a_port_that_closes_in_a_public_fleet_goes_unnoticed` is expected to fail. Testing every 32 s there too would put that cost on every site.
