# The example agent's `reserve` raised after `unsure`

**Found by** a model tester.

**How it showed.** By reading, and then against a scripted node.

**Cause.** Its give-back can get 404 or 409 if the site no longer lists the claim.

**Fix.** Those end the give-back, and the answer is no.

**Test.** `test_an_unsure_claim_that_cannot_be_given_back_is_no_sale`.

**Cost.** None.
