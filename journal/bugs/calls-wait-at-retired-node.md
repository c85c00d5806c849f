# Calls in flight at a node that was retired waited out their whole timeout

**Found by** a model tester. An update and a scan ended with `no_quorum` 24 s after the node knew that it was retired.

**Cause.** The server looked for a retirement only as a call began.

**Fix.** Every wait for the driver's answer to an update or a scan also ends at the retirement, with `stopped`. An update that was queued gets 504.

**Test.** `calls_in_flight_end_when_the_node_is_retired`.

**Cost.** None.
