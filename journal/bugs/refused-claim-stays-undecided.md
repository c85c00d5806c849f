# A ledger called a refused claim undecided

**Found by** the load of every request under faults, with full lists, in one run.

**How it showed.** A bid was refused, and its node was killed before its next write. The last ledger had 24 such rows, where the manual leaves refused claims out.

**Cause.** A claim steps back before it is refused, and leaves the list with a later write. The ledger counted it until then. The cause was read from the record, and the run's views were not kept.

**Fix.** A claim that has stepped back counts for nothing in the ledger, as it does for rivals. `verify` still takes a ledger of 0.5.0 that counts it.

**Test.** `a_refused_claim_leaves_nothing_and_may_be_tried_with_another_amount`, which had demanded the old count.
