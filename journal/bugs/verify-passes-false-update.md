# `verify` passed a false `update`, and a missing `restarted`

**Found by** a model tester.

**How it showed.** A saved answer passed with an update of slot 99 of 4, with one at a seq that its view lacks, and with its restart taken out.

**Cause.** No certificate covers `update`, so it was not read. A missing `restarted` was excused in every proof, for the sake of those that release 0.2.0 saved.

**Fix.** `update` must be an owner's, at a seq that the view has reached. `restarted` may be missing only if the certificate does not name its roster, as none of 0.2.0 does.
Nothing can prove `superseded`, or which of the seqs that a slot has passed was the update's.

**Test.** `verify_believes_no_update_that_the_view_lacks_and_misses_no_restart`.

**Cost.** None.
