# An opening that was given up on undid a later sale

**Found by** a model tester. A stray second agent's opening was delayed until the running agent had sold 600 kW. It lowered the claim and shut that agent out, and 1,200 of 1,000 kW were sold.

**Cause.** Among stamped updates the stamps overruled the tickets, for openings too.

**Fix.** An opening whose ticket is below that of a stamped update that the node has taken gets 409 `stale_ticket`. The agent then scans and opens again.

**Test.** `an_opening_that_a_later_step_has_passed_has_no_effect`.

**Cost.** To take over from a running program, an opening must reach the node between two of that program's updates. One whose round trip to the node is longer than that gap
is refused until the other stops. The node cannot tell a slow opening from an abandoned one.

**Dropped.** Answering it as superseded: its program would go on from a stale scan, and its step 1 could be late in the same way. The code `fenced`: the agent would give way
to a rival that it was meant to replace.
