# A gateway held entries that were in time for the cut

**Found by** the same trace as [its neighbour](cut-leaves-out-a-rows-followers.md), with 500 sites on one machine. 4% of followers' entries stayed at their gateways for a round, though they came over 40 ms before the cut.

**Cause,** as we read it from the code. A gateway sent each late entry at once, and at most three times a round. With fifteen followers whose entries came one by one, all but the first two were held.

**Fix.** After its second send it gathers entries for longer and longer, and no count ends that. They may be as late as before.

**Failed attempt.** Gathering from the first late entry on made 6% more bundles in the simulator, together with a learned margin. [The design's entry](../when-followers-sign.md) has the figures.

**Cost.** A gateway can send five times in a wave, and its row then relays as often.

**Test.** `a_gateway_passes_on_any_number_of_entries_that_come_one_by_one_after_the_wave`.
