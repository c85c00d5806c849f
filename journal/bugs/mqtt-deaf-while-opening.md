# A restarted bridge did not listen while it opened the slot

**Found by** a model tester.

**How it showed.** At a light site with a gap of 10 s it subscribed after 20 s, and missed messages.

**Cause.** It waited for the opening's two writes first.

**Fix.** It listens meanwhile.

**Test.** `test_it_listens_while_its_opening_waits_for_a_light_sites_gap`.

**Cost.** None.
