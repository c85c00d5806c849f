# Two agents with equal values both went on

**Found by** a model tester. Each took the slot from the other five times a second.

**Cause.** The example's writer looked for a successor only in the slot's value.

**Fix.** The node's 409 `fenced` says whether a later writer has sent a step. The writer asks for that before it opens again.

**Test.** `test_an_agent_stops_for_a_successor_with_equal_values`.

**After a disaster** an agent took any value for a restored one, so it took the slot back from a successor. It now does so only for a value from before the restart, or one that it has seen there earlier
(`test_the_latest_agent_goes_on_although_a_disaster_set_its_seq_back`).

**After a restart** the node has forgotten both writers, and a value is bare telemetry. So if the two had equal values, or a disaster had lost all that the successor wrote, the earlier could go on. Each now names itself in a file under the user's state folder once it has written, and looks there before it opens again.

**Cost.** One more refused call before an agent opens again, and a small file under the user's state folder.

**Left.** Agents that share no such folder, or spell the node's address differently, still have only the values. That case of `test_an_agent_that_slept_through_its_replacement_and_a_disaster_loses` is expected to fail.
