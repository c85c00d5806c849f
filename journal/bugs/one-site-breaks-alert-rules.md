# One lying site silenced the alerts about others

**Found by** a model tester.

**How it showed.** Neither `StillframeNodeDown` nor `StillframeMarginLow` fired for a dead site.

**Cause.** Two series that differ only in `severity` make Prometheus fail a rule for all. An infinite margin makes the median no number.

**Fix.** Each rule keeps one series for each instance, by `topk`, which keeps an operator's own labels. Medians take only finite values.

**Test.** `one site silences no alert, by infinite values` in `deploy/alerts_test.yml`.

**Cost.** None.
