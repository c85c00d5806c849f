# Bids for a wrong day stopped a site until that day

**Found by** a model tester, in the fix for [open periods](open-periods-are-dropped.md). A light site had given them all back.

**Cause.** No later period made way for an earlier one, even if it held nothing.

**Fix.** When nothing else can go, such a period is forgotten.

**Tests.** `later_periods_that_were_given_back_make_way_for_an_earlier_one`.

**Cost.** A repeat of one of its ids is judged as a new claim.
