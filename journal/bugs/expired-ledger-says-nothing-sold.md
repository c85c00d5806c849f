# After retention, the ledger said that nothing was sold

**Found by** a model tester.

**How it showed.** A day that sold 3,510 had `kept` 0 once it had expired, with no mark and no rows, and `verify` passed it.

**Cause.** Expiry deleted accounts and misses, and left nothing in their place.

**Fix.** One table says where accounts may be wrong, and none of its rows is ever deleted. Expiry adds to it, and such a ledger has the gap `not_kept`.

**Test.** `the_ledger_of_periods_that_have_expired_is_partial_and_verify_says_so`.

**Cost.** A row for each run of adjacent periods that has expired, with 4 bytes for each site that sold in it.
