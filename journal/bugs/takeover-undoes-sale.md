# An agent that took over from a running one erased its last sale

**Found by** a model tester. The old agent sold 600 kW between the new one's scan and its request for a ticket. The opening lowered the claim, and 1,200 of 1,000 kW were sold.

**Cause.** The agent read first and shut its predecessor out second. The node refused an opening only if a step had come after its ticket. An agent that opened again after
a restart of its node had the same gap.

**Fix.** An opening with `keep=true` takes the slot over and leaves the node's newest value in place. The agent scans after that, and only then writes. A process that has taken no
value saves the opening's own, since a scan that it accepts shows all that earlier processes acknowledged.

**Tests.** `test_a_takeover_keeps_a_sale_that_came_after_its_scan`, `test_an_agent_that_opens_again_keeps_a_later_agents_sale` and
`an_opening_that_keeps_replaces_no_value_of_this_run_and_shuts_out_its_writer`.

**A bug of this fix,** read by a second model tester. With no ticket, such an opening did not bar an update that was begun before it
(`an_opening_that_keeps_bars_what_was_begun_before_it_though_it_has_no_ticket`).

**Cost.** One more query key. An agent's start takes one more scan and one more update.

**Dropped,** on paper:

| Option | Why not |
|---|---|
| Take the ticket before the scan | A claim that was queued before the ticket can be saved after the scan, and is sold all the same |
| Refuse an opening if the slot has changed since its scan | Over slow links a running agent always has an update in flight, so none could replace it |
| Open with the full rating | The opening erases what it should inherit, so each start would stop the site for three periods |
