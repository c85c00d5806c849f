# A gateway that repeated a stale view starved a large scan

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** Correct gateways needed 4 s for a view. One liar sent a true view with no tags twice a second, and no correct one finished in 30 s.

**Cause.** A guest keeps the link whose view has come furthest, and only its newest rival, for half as long as the race has lasted. The liar always led, and each of its views began the race anew.

**Fix.** A link's first view goes before any further one. The correct gateway so leads, and is kept.

**Test.** `liars_that_repeat_a_stale_view_leave_a_slower_gateway_time_for_its_own` fails without the fix.

**Cost.** A correct gateway that must send a second view can lose its place to a rival's first.
