# `bids` said `granted` of what was being given back, or was never granted

**Found by** a model tester.

**How it showed.** A dispatcher died while its give-back waited for a light site's gap. Its successor read `granted` with all the amounts, and a rival was granted the same power. A bid that had lost to a rival was listed as `granted` while its cancellation was saved.

**Cause.** The amounts and the stage were the view's, and the leave to sell was the desk's, which is later.

**Fix.** The desk answers alone, from its own list less the give-backs that wait their turn. If the scan shows another process's claims, all come from the scan and are `unsure`.

**Test.** `the_list_offers_nothing_that_is_being_given_back`, `the_list_offers_nothing_of_a_bid_that_is_cancelled_before_its_grant`.

**Cost.** None.
