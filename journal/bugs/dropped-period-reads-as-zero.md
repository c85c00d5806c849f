# A dropped period was read as an amount of 0

**Found by** a model tester.

**How it showed.** Once a full list had dropped the first periods of a bid, the very same bid got `id_reused`, with advice that would claim twice. A give-back's receipt said that delivered periods were given back. Once all were dropped, or a disaster had lost the bid, it said that a sold bid was cancelled.

**Cause.** Dropping writes 0 into the bid, and only the site's spans say that this means unknown. An id that was not listed was taken for a bid yet to come.

**Fix.** `Held` tells a known amount from an unknown one, and all that tells of one bid reads it through that. Answers leave such periods out and say `partial`. An unknown id at a site that has lost any claim gets no receipt, and a claim in a period in doubt is refused before it is listed. `verify` reads what stays from the receipt's view, so it also tells the truth of a receipt from 0.5.0.
With no calendar, a give-back that comes after periods were dropped marks the bid, and the ledger calls those periods `partial`.
The first fix took any amount in a dropped period for a true repeat. A second model tester raised one under the same id in a pool with no calendar, and sold 1,200 of 1,000. So a process now keeps all that a bid asked for, and compares with that. A later process cannot: it grants the repeat if those periods are over by the calendar, and otherwise refuses it as `dropped` and lists the rest as `kept`.

**What was ruled out.** Refusing a give-back that covers a dropped period would be exact too, but a long bid could then not be given back whole.

**Test.** `a_repeat_is_granted_no_other_amount_in_a_dropped_period`, `a_repeat_of_a_bid_that_has_lost_its_past_is_granted`, `a_give_back_tells_nothing_of_periods_that_are_no_longer_listed`, `a_give_back_does_not_call_a_bid_cancelled_that_a_disaster_may_have_lost`, `a_dropped_period_is_no_amount_even_under_a_new_key`.

**Cost.** A site that has ever dropped or merged a claim, or has been through a disaster or a new key, gives no receipt for a cancellation. `verify` of 0.5.0 refuses an answer that says `partial` or `unsure`.
