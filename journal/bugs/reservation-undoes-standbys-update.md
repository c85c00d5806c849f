# A reservation undid a standby's update

**Found by** a model tester.

**How it showed.** A node saved a value and froze, and a standby with its key saved a newer one. The original woke, and its next reservation put the old value back.

**Cause.** A process kept its last value for ever, and signed it with every claim. It halts at another's entry only from its floor on, and the value could be older than the floor.

**Fix.** A process forgets its value once no update waits for it. Later claims go to the annex, and leave the slot alone.

**Cost.** Nearly every site that reserves now has an annex, so views hold its claims twice. A reservation no longer sends the value.

**Test.** `a_claim_is_signed_with_a_value_only_while_a_call_waits_for_that`.

The server went on checking that value's length for each reservation, which a model tester found: after `roster limit --value-bytes`, a light site's give-back got 413. That check is gone.
[The server remembered values too](late-update-undoes-standbys.md).
