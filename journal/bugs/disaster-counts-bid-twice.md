# The ledger counted a bid twice after a disaster, and `verify` rejected a true one

**Found by** a model tester.

**How it showed.** Of 510 that was claimed and given back, the ledger said 1,010 claimed and 400 kept. In another run `verify` made the same mistake, and rejected the true ledger.

**Cause.** A bid that holds nothing and then holds something is taken for a new one with the same id. Only the first view after a disaster was exempt, and in `verify` none was. Merged claims that came back counted twice too.

**Fix.** A line remembers that a disaster has restored it. `verify` replays each slot's views as the archive did, and the views on both sides of a disaster are proofs. What was merged unseen is worked out at the view that shows it, and not afresh from lines that may have come back. The seeded test found those last three, one after another.

**Test.** `a_bid_that_a_disaster_brings_back_is_no_new_one_at_a_later_change` and `through_outages_and_disasters_too_each_row_is_the_sellers_own_or_is_marked`.

**Cost.** Two more proofs for each account that a disaster changes.
