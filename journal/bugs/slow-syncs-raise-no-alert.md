# Syncs of 0.8 s raised no alert

**Found by** a model tester.

**How it showed.** One sync in seven took that long.

**Cause.** The metric added a write's two syncs, and [an earlier fix](alerts-fire-below-their-bounds.md) doubled the bound to match.

**Fix.** The metric has the slower of the two, and the bound is 0.512 s.

**Test.** `a few syncs just over the bound raise the alert` in `deploy/alerts_test.yml`.

**Cost.** `stillframe_disk_sync_seconds` reads about half of what it did.
