# A late fenced update replaced a newer one that had timed out and was saved

**Found by** a model tester, in a quiet fleet with fences and no tickets. Release 0.2.0 refused the late one.

**Cause.** The fix of [failed-fence-shuts-out.md](failed-fence-shuts-out.md) freed the fence of a failed update, which can be saved all the same.

**Fix.** A fence is used up once its update is queued, for good. If that update failed and the round has not moved, the node saves its newest value again before it
refuses the next, so that the next scan shows a free fence.

**Test.** `the_fence_of_a_failed_update_serves_no_other_and_the_next_scan_shows_a_free_one`.

**Cost.** After a failed update in a quiet fleet, the next gets one 409, which takes as long as an update.

**Dropped.** Freeing the fence unless a scan shows a later seq: the failed update may be saved just after that scan.
