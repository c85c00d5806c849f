# A member on a slow disk was seldom listed as slow

**Found by** a model that traced why `a_member_on_a_slow_disk_is_named` failed under load.

**How it showed.** With syncs of 700 ms, the member was under `not_voting` from about 12 s on, and under `slow` only for moments. The test passed if it caught one, and failed in 12 of 12 runs with a crowded core or slow syncs at the others. An alert that needs five minutes of `slow` would not have fired.

**Cause.** The fix that keeps members who miss most rounds out of the margin put them under `not_voting`, and `slow` left out all of those.

**Fix.** Such a member is in both lists. The test is unchanged, and passed 6 of 6 under the same loads. With up to 100 ms added to the others' syncs, it needs nearly all of its 30 s.

**A failed attempt.** Holding each sync until the others had made 12 rounds cured only one run of 12.

**Still slower disks.** With syncs of 1.2 s or more, a disk counts as hung now and then. It was then only under `not_voting`, and the censuses of that time gave it no verdict.
Listing it whenever it is heard was enough at 1.3 s, but at 2 s it was listed in only 46 of 60 looks. So the last verdict on a member's lag is also repeated while it cannot vote. A member that restarts had no lag, and gets none by that.

**Cost.** None.

**Tests.** `a_member_on_a_slow_disk_stays_listed_as_slow_while_it_is_out_of_the_margin` and `a_disk_that_is_so_slow_that_it_hangs_on_and_off_stays_listed_as_slow`.
