# The example agent raised an error at a full list

**Found by** a model tester.

**How it showed.** A light site sold tomorrow, and then the rest of today. `Agent.reserve` raised `too_many_claims`.

**Cause.** It passed on every refusal but `rate_limited`.

**Fix.** That refusal means no sale.

**Test.** `test_a_claim_that_the_site_has_no_room_to_list_is_no_sale`.

**Cost.** None.
