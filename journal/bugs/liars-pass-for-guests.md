# Two liars among five scraped voters raised a critical alert

**Found by** a model tester.

**How it showed.** They left out `stillframe_members`, and reported an equivocator.

**Cause.** They then counted as guests in the size of the fleet, but kept their votes in three rules.

**Fix.** Those rules leave guests out too.

**Test.** `a liar that passes for a guest gives up its vote` in `deploy/alerts_test.yml`.

**Cost.** None.
