# `free` offered power that was not on sale

**Found by** a model tester, who followed the manual.

**How it showed.** For a period that was over, or too far ahead, `free` said "This site could claim 600". `pools` said 0, and a reservation was refused.

**Cause.** The two routes each worked out what is available, and only one looked at the calendar.

**Fix.** They share that function. In a period that is over, `free` is 0 too.

**Cost.** None.

**Test.** `test_free_offers_only_what_is_on_sale`.
