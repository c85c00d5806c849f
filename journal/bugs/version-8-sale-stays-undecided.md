# Under wire version 8 the ledger left sales undecided

**Found by** a model tester. It came with [the fix for the rest of a bid that was never granted](unproven-rest-counts-as-kept.md).

**How it showed.** With no fault, a voter gave a part of each grant back at once. Of 15,000 sold, the ledger had as little as 7,000 kept, and the rest `undecided`.

**Cause.** The mark and the give-back shared a write, and that version's list cannot say that a claim which was given back had been granted. The ledger took it for one that may not have been.

**Fix.** A give-back keeps nothing of an undecided claim. So what stays was granted, unless a later process had taken it over, and the ledger goes by whether it has seen that. This also mends the lists of earlier releases. A mark now [has its own write](../marking-first.md) too.

**Test.** `under_wire_version_8_what_stays_of_a_claim_is_kept_unless_it_was_seen_unsure`.

**Cost.** Under version 8, a caller that keeps a part of a claim for which it never had an answer, as a new process's first call, has that counted as kept, as in 0.5.0.
