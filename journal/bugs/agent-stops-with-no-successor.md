# An agent took itself for replaced, and its site was left with none

**Found by** a model tester, in two ways. After a restart of the fleet, a step was refused while the slot's seq was set back, and waiting steps had lifted it again before the agent looked.
And an old agent that opened again shut its successor out, saw that one's report and stopped, as did the successor. The second came with [openings that keep the value](takeover-undoes-sale.md).

**Cause.** The agent took `fenced` for proof of a successor, unless the slot's seq was below its writer.

**Fix.** It stops only if the slot shows a value that is not its own. If none comes in 5 s, it opens again. A change of `restarted` excuses the refusal at once. An opening, which is saved twice, also gets twice the client's timeout.

**Tests.** `test_an_agent_stops_only_for_a_successor_that_writes` and `test_an_agent_goes_on_although_its_slot_was_written_again_after_a_disaster`.

**A bug of this fix,** from a second model tester. A restart brought back an earlier agent, which waited it out and sold. The later one then returned, was excused, and lowered the claim.
It now stops at another's report that has waited out the restart (`test_an_agent_that_missed_a_disaster_keeps_what_an_earlier_one_has_sold_since`).

**Cost.** A site is silent for 5 s after such an opening. A new agent that needs longer than that for its first step gives way to the running one.
