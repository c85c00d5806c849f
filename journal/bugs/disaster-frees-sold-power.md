# Agents sold a period's power again after a restart from a saved view

**Found by** a model tester. A site sold 600 kW after the operator's last saved scan. All disks were lost, the fleet restarted from that scan, and two other sites sold 1,000 kW more.

**Cause.** A restart may lose acknowledged updates, and no answer said that there had been one. A running agent could have seen its view go back, but a new one could not.

**Fix.** Every view names the last restart, in `restarted`. An agent that sees a new one sells nothing for three periods of elapsed time, also if it first sees it in the view that decides a sale.
Only a wait that is over goes into its report.

A restart also sets a slot's seq back, so a later agent's `opened_at` could be below an earlier one's. The earlier then took the slot back. It is now a round, which never goes back.

**Tests.** `test_nothing_that_a_disaster_may_have_lost_is_sold_again` and
`test_the_latest_agent_goes_on_although_a_disaster_set_its_seq_back`.

**Cost.** No sales for three periods after a restart. A site that joins such a fleet later, or whose claim is lost, waits as long. Answers gain a key.

**Two bugs of the first fix,** from a second model tester. It dated the wait by the agent's horizon, and began it again if that jumped by over three periods. A site that booted in 1970
took its date from a view that was two periods old, which was no jump. And a bid could come between the setting of a clock and the next scan. Both sold 1,200 kW. The wait now uses no date.

**Dropped.** Selling as soon as every other site has published again: an agent that restarted meanwhile has inherited the restored claim, and each silent site would count 600 kW anyway.
