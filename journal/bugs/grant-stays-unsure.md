# After a clean restart, a grant stayed `unsure` for good

**Found by** a model tester.

**How it showed.** A dispatcher closed a period after its node had restarted, and no repeat could mend the rest of the day. Or a neighbour had dropped one of the bid's past periods, and counted there at its full rating.

**Cause.** A bid that was given back was never judged again. A repeat needed room in periods that were over.

**Fix.** A repeat [judges a remainder too](../what-a-site-may-sell.md). A period that is over needs no room if the bid was marked as granted, and is otherwise left out of what may be sold.

**Test.** `what_stays_of_an_unsure_bid_is_sold_only_once_a_repeat_has_found_room_for_it`, `a_neighbours_dropped_past_spoils_no_grant`, `a_clock_that_calls_a_period_over_grants_nothing_there`.

**Cost.** None.
