# Agents sold a period's power again after a restart from a saved view

**Found by** a model tester. A site sold 600 kW after the operator's last saved scan. All disks were lost, the fleet restarted from that scan, and two other sites sold 1,000 kW more.

**Cause.** A restart may lose acknowledged updates, and no answer said that there had been one. A running agent could have seen its view go back, but a new one could not.

**Fix.** Every view names the last restart, in `restarted`. An agent that sees a new one sells nothing up to its horizon, also if it first sees it in the view that decides a sale.
Only a wait that is over goes into its report, and a jump of the clock begins the wait again, since sites may all boot in 1970.

A restart also sets a slot's seq back, so a later agent's `opened_at` could be below an earlier one's. The earlier then took the slot back. It is now a round, which never goes back.

**Tests.** `test_nothing_that_a_disaster_may_have_lost_is_sold_again`, `test_a_disaster_is_waited_out_although_every_site_boots_in_1970` and
`test_the_latest_agent_goes_on_although_a_disaster_set_its_seq_back`.

**Cost.** No sales for up to three periods after a restart. A site that joins such a fleet later, or whose claim is lost, waits as long. Answers gain a key.

**Dropped.** Selling as soon as every other site has published again: an agent that restarted meanwhile has inherited the restored claim, and each silent site would count 600 kW anyway.
