# A light site answers no scan after its voters are set back (open)

**Found by** a model tester, also on 0.4.0.

**How it shows.** All voters are restored with `trust-copy` while a light site runs on. If a slot then gets another value at the seq that the light site holds, that site answers no scan until the slot is written again. No wrong answer was seen.

**Cause.** It was not traced. Probably the light site takes the same seq for the same value, and so builds a view that does not fit its certificate.

**Fix.** None has been tried. A guest could forget the values that it holds when a view does not fit.

**Test.** `guest_stalls_after_a_set_back` is expected to fail.
