# The ledger counted the rest of a bid that was never granted as kept

**Found by** a model tester, after give-backs had begun to leave periods that are over.

**How it showed.** A site died while its losing bid was undecided, and later gave it back. The periods that were over had 1,200 of 1,000 kept, with no mark, and `verify` passed that.

**Cause.** The ledger took any bid that had been given back for a decided one. It did not read the list's flag that the rest may never have been granted.

**Fix.** What stays is `undecided` until a view shows the bid as granted, and that view is a proof. In a ledger that 0.5.0 saved, `verify` accepts such an amount and prints it as undecided.

**Test.** `what_stays_of_a_bid_that_was_never_seen_granted_is_undecided_until_it_is`.

**Cost.** 9 bytes for each claim in the index.
