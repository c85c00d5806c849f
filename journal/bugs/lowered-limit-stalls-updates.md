# Updates stalled after a light site's limit was lowered

**Found by** a model tester.

**How it showed.** A long update at an idle site timed out, where it should get 413. An opening with `keep` never ended if the slot held a longer value, so the example agent published nothing.

**Cause.** The length was checked once, against the roster that the site had, and not for a value that was queued again.

**Fix.** If a later roster has no room for a waiting value, and a fresh view shows that the slot has not changed, the update gets 413 and the value is dropped. An opening that would keep too long a value gets 413, and the agent then opens without `keep`.

**Test.** `test_an_idle_light_site_that_missed_a_lowered_limit_refuses_for_good`, `test_it_opens_though_the_limit_has_fallen_below_the_slots_value`.

**Cost.** None. If the slot has changed meanwhile, the update still ends in 504, since it may have been saved.
