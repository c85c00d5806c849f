# A full list refused most of a burst of bids

**Found by** a model tester, in the fix for [open periods](open-periods-are-dropped.md). A slow light site was granted 40 of 96 bids in an empty pool.

**Cause.** No period was dropped before a grant, so claims took turns in the spare room, four to a write.

**Fix.** A claim that the pool has room for drops periods at once, but the process keeps them, and lists them again if the claim is not granted.

**Tests.** `a_full_list_takes_a_days_bids_in_one_write`, `a_period_that_is_set_aside_counts_in_full_and_its_calls_wait`.

**Cost.** Those periods count in full meanwhile, and stay dropped if the node stops just then.
