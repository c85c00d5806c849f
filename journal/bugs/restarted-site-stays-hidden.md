# A site that restarted with its port open was taken for hidden for a minute

**Found by** a model tester, by reading. The simulator then showed it.

**How it showed.** The others did not count the site as a relay for 60 s, so their margin was too low.

**Cause.** A knock holds for 60 s, and a node said that it is public only when its own verdict changed. A new process knew nothing of the last one's.

**Fix.** Once a process has found itself public, it says so once to each member that it has met. That needs no new connection, and no new kind of message.

**Test.** `a_site_that_restarts_with_its_port_open_soon_counts_as_public`, which failed before.

**Cost.** One small message to each member after a start.

**Left.** Two errors of the same count remain. Each has an expected failure in `crates/sim/tests/nat/neighbours.rs`.

- Faulty testers that promise to dial, and do not, look just like a closed port. To need f+1 promises would leave a hidden site counted as public [wherever f or fewer are](captured-fleet.md), which errs on the worse side. Built and run, that cured the expected failure, and failed 10 of the other 54 tests of NAT, such as `two_public_sites_carry_eleven_hidden_ones_and_the_margin_says_so`. It was undone.
- Sites on one private network count as public. Counting only outsiders' dials was [built, and stalled fleets](one-path.md). Whether that is too hopeful depends on who can dial whom in the whole fleet, which no node knows. To count only the relays that a node can dial itself would give a margin of 0 at the one outsider of a sound fleet.
