# A roster test missed the node's refusal on a busy machine

**Found by** CI on an overloaded machine. `a_node_that_has_only_just_lost_its_quorum_takes_no_roster` got a timeout in place of a 503.

**Cause.** The node waits for a quorum until its deadline, so its refusal has about 200 ms to reach the client. Pausing the node for 0.4 s just then failed the test in three runs of three. An earlier pause did not.

**Fix.** The test is unchanged. `.ci/tests` now runs it on a quiet machine, with the others that expect a reason for a timeout.
