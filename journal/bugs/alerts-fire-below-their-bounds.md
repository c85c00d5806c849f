# Alerts fired at half of their bounds

**Found by** a model tester.

**How it showed.** Syncs of 0.27 s raised the alert for 0.5 s.

**Cause.** Each bound lay just inside a wide bucket, where Prometheus interpolates.

**Fix.** Each is now that bucket's edge: 0.512 or 2.048 s. That alone still raised the disk's alert, since its metric times two syncs, so that bound is 1.024 s.

**Test.** `waits in the bucket below a bound raise no alert` in `deploy/alerts_test.yml`.

**Cost.** None.
