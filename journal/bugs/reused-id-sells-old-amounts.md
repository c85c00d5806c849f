# An id that came back got `given_back`, and the example agent sold last month's amounts

**Found by** a model tester.

**How it showed.** With days of the month as ids, `day-10` came back while last month's bid was still listed. The agent took what stayed of that for this month's periods, and 1,200 of 1,000 were sold in 96 periods.

**Cause.** The desk compared no legs once any part of a bid had been given back. The agent ignored where the kept leg began.

**Fix.** `Claims::is_repeat` compares a call with all that is still known of what was first asked: the ranges, the first amounts while the list has them, and otherwise what stays, as a lower bound. The agent matches what is kept to its own periods.

**What was ruled out.** A hash of the first call would be exact, but release 0.5.0 takes a list with more bytes for a garbled one.

**Test.** `an_id_that_comes_back_with_other_periods_is_reused_although_a_part_was_given_back`, `a_bid_is_recognised_by_what_was_asked`.

**Cost.** None.
