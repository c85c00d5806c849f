# A liar spoke ill of the correct relay, and won back the ways that had left it

**Found by** a model tester, with real nodes and a liar that it had patched, as a lead against [an earlier fix](sitting-relay.md).

**How it showed.** Two of four sites were hidden, and one of the two public ones lied. In one run of four, on a busy machine, 11 of 81 scans timed out.
In the simulator, with round trips of 1 to 20 ms, 55 to 57 of 60 rounds of operations took over a second, and the longest from 6 s to the test's limit of 20.

**Cause.** As a reader, the liar forged echoes that drew the way to itself through the correct relay and out again, which earned that relay a strike each time. So the liar came first in the order, and each strike had
the other ways retry their first choice. As a relay, it passed the probes of ways that did not use it. A relay that lost a race was kept from returning on the strength of a probe, but one that was left as lost was not.
The liar must also send `Open`, or it counts as hidden and comes last.

**Fix.** In `nat/ways.rs` a relay that a way left as lost joins that way's `outrun`. It returns only by winning a search or a race, and those begin only on what that way's own reader and relay do.

**Test.** `a_reader_that_speaks_ill_of_the_correct_relay_…` in `crates/sim/tests/nat/lies.rs`, at five round trips from 1 to 60 ms and two seeds. At most one round of 60 now takes over a second, and the longest 1.8 s, as without the forged echoes.

**Cost.** A way does not go back to a relay that has recovered while its present one works. It still goes back to the direct way.

**Left.** Strikes still order the relays for all ways. So a lying reader can draw a way once to each lying relay that it has not yet left, which costs about a second each time, and can have the liars tried first in a search.
The test has one liar among four. On real nodes the tester's case ran once with the fix, and none of 729 operations failed. That shows little, since most runs passed before.
