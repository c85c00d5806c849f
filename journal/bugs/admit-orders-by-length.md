# `admit` ordered keys by the length of their names

**Found by** a model tester, on real processes.

**How it showed.** Two homes in each of two streets got the slots 6, 4, 5 and 7.

**Cause.** Names were sorted by length first, so that 9 would precede 10.

**Fix.** They are sorted as text, with each run of digits as a number.

**Test.** `light_sites_get_slots_in_the_order_of_their_names`.

**Cost.** None.
