# Seed 20772 seemed not to end

**Found by** a model tester, who stopped it after 25 processor-minutes. It has 600 members, liars (`garble`, `dole`, `climb`) and one order of cutters for all rounds.

**Cause.** It is only slow to simulate. `stillframe-sim replay 20772` passed after 17 processor-minutes and 1.2 GB, at 39 simulated seconds. Nothing was changed for it, though the build was later than the tester's.

**What it shows.** Its longest operation takes 35 s, with liars in the first places of an order that never changes. That belongs with the known issue of liars that cut first, whose test is
`liars_that_cut_first_leave_an_owner_out`.

**Test.** None of its own, for its length. `larger_clusters_pass_with_the_least_caps` keeps seed 13 with 100 members, which once stalled under a patch that was dropped.
