# A give-back got 404, and had freed its claim

**Found by** a model tester. It showed in 35 of 40 tries at a full period.

**Cause.** A new claim merged the one for which the give-back still waited.

**Fix.** No claim is merged while a call waits for it.

**Tests.** `a_claim_is_not_merged_while_it_is_given_back`.

**Cost.** None.
