# `roster restart` freed a period that its salvage showed on sale

**Found by** a model tester.

**How it showed.** The salvage's only claim had been given back. `--free-from 0` was taken, another site's grant was lost, and 1,200 of 1,000 were granted.

**Cause.** Only claims that still counted for something were evidence.

**Fix.** Any listed period is evidence. Where a site lists none, its lowest span of dropped periods is.

**Test.** `a_period_was_on_sale_although_its_claim_is_given_back_or_dropped`

**Cost.** A wild period that is still listed makes the command refuse, even if it was given back. The operator then names the period with `settle`.
