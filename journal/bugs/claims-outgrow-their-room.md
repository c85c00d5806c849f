# Claims outgrew their room, and aborted the node

**Found by** a model tester. After `--periods` was lowered, a full site aborted at each grant. So did a new key that gave back a claim which a thief had padded to 8,192 bytes.

**Cause.** Only a new claim was checked for size. But a dropped span can be larger than its page, and a write has four bytes more than an entry.

**Fix.** `Room` makes every change of size, and the desk squeezes its claims before any write. If they cannot fit, it refuses calls and writes nothing.

**Tests.** `claims_stay_within_their_size_when_fewer_periods_are_listed`, `a_new_key_gives_back_a_claim_that_a_thief_has_padded_to_the_limit`. The search checks the size of every write.

**Cost.** None.
