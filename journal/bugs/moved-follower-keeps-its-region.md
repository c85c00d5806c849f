# A follower that was moved stayed in its old region

**Found by** a model tester, who followed the manual.

**How it showed.** A home in the north became a follower, and `roster move --region south` moved it. Totals and the status still had it in the north. By the code, any later `roster label` would have moved it back.

**Cause.** A light site's region is a label, and a follower's is part of its location. The home kept its label, and that won.

**Fix.** For a voter or a follower the location wins, which also mends what has been signed. `move` and `label` remove the old label, so that a node of 0.5.0 agrees.

**Cost.** None.

**Test.** `a_home_that_follows_is_in_the_region_that_it_was_moved_to`.
