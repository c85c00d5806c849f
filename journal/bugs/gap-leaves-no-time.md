# An update at the very end of a light site's gap timed out

**Found by** a model tester.

**How it showed.** A gap ended 10 ms before the update's timeout. The call got 504, which leaves its outcome open, where 429 would have said that it had no effect.

**Cause.** The node refused only an update whose gap outlasted its timeout, and left no time for the round. Nor did it count the time of its own poll for a later roster.

**Fix.** A gap must leave a fifth of the timeout, or 500 ms, after all that the call has waited. Bids and reservations pass the same check.

**Cost.** On a quick network, an update whose gap ends 4.5 to 4.9 s into the usual 5 is now refused, though it would have been saved. Where a round takes over 500 ms, a late one can still time out.

**Test.** `an_update_that_a_gap_leaves_no_time_for_its_round_is_refused`.
