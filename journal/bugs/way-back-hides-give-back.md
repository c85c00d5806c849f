# The ledger kept a bid that was given back before the way back

**Found by** a model tester.

**How it showed.** An archive was off while a bid was given back and the fleet went to wire version 8. Its ledger then had 1,600 of 1,000 as kept, with no mark, and `verify` passed it.

**Cause.** A list of version 8 has neither spent bids nor lapses. The ledger looked for that loss only on the way from 8 to 9, and took the vanished bid for a merged one.

**Fix.** A bid that held anything, and is gone after a time under version 8, marks its periods, with or without a gap. After a gap, so does all that the site lists.

**Test.** `a_bid_that_was_given_back_unseen_before_the_way_back_is_marked`.

**Cost.** A bid that was made and given back within the gap leaves no trace if the site lists nothing near it. What was kept is right all the same.
