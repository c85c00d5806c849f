# Two agents with equal values both went on

**Found by** a model tester. Each took the slot from the other five times a second.

**Cause.** The example's writer looked for a successor only in the slot's value.

**Fix.** The node's 409 `fenced` says whether a later writer has sent a step. The writer asks for that before it opens again.

**Test.** `test_an_agent_stops_for_a_successor_with_equal_values`.

**Left.** After a restart the node has forgotten both writers. Of two agents with equal values, the one that opens last then goes on.
