# The example agent's `reserve` raised at a light site's rate limit

**Found by** a model tester.

**How it showed.** The third sale in a row ended with `rate_limited`.

**Cause.** No 4xx was repeated, though this one passes with time.

**Fix.** The agent repeats it.

**Test.** `test_a_claim_is_repeated_after_a_light_sites_rate_limit`.

**Cost.** None.
