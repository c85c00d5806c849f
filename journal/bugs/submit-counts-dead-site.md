# `submit` counted on a site that had just died, and the fleet stopped

**Found by** a model tester, who read it in the code. A test on real processes confirmed it.

**How it showed.** One of four sites was killed, and a fifth added at once. The change was taken, and three running sites were no quorum of five.

**Cause.** The check went by the status, which calls a member heard for 2.5 s. The scan that follows shows only a quorum of the old roster.

**Fix.** A member counts only if it has been heard since the request came. The node scans meanwhile, until enough have been, or the status misses one.

**Test.** `a_change_does_not_count_on_a_site_that_has_only_just_died`.

**Cost.** A `submit` takes 50 ms more, or about a second where it needs more members than a scan asks. A site that dies after the check can still stop the new roster until it or a new site runs.

**What is left.** No check can see a later death. The new site and the dead one are then two faults where f is one, and the fleet serves again once either runs.
Asking for a spare voter would forbid every move, new key and addition in a fleet of four. `death_after_submit_leaves_no_quorum` shows it.

That was then built: the running voters that stay had to be one more than a quorum. In that script, four healthy sites then did not take a fifth in 120 s of tries. It was undone.
