# The page's own site had no age while it wrote, and five small faults

**Found by** a model tester, in Chromium.

**Cause.** The upper bound on an age comes from a fresh view that lacks the value. Only the last fresh view was kept, and an update's own view is noted as fresh before it is noted as the newest.

**Fix.** The last fresh view of an earlier round is kept too. Of the small faults: a middle click on Metrics sends the token, another slot's value opens at its top, a byte-order mark is spelt out,
the rate of rounds leaves out a node's catching up, and the wording of ages, sizes and failures is the page's own.

**Tests.** `test_its_own_slot_has_an_age_while_it_writes`, `test_another_value_opens_at_its_top` and `test_a_middle_click_shows_the_metrics_too`. The rate of rounds has none.

**Cost.** A node may hold one more view.
