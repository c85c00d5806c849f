# The example agent sold a claim for which it had sent a give-back

**Found by** a model tester.

**How it showed.** A repeat was `unsure`, and its give-back timed out. The agent repeated the claim, which was granted by then. The give-back landed, and a rival was granted the same power.

**Cause.** The claim and the give-back were one step, which was repeated whole.

**Fix.** Each is repeated alone until it has its answer, so the agent never goes back past a give-back.

**Test.** `test_a_claim_is_never_repeated_once_its_give_back_was_sent`.

**Cost.** None.
