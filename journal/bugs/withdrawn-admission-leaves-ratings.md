# A withdrawn admission left its ratings behind

**Found by** a model tester, who cut `submit`'s connection between an admission's two changes.

**How it showed.** The operator withdrew the rest. The next home took that slot with no rating, in a pool whose own is 0, and was granted 500.

**Cause.** Ratings come into force before their sites, so they stand on slots that do not exist yet. Nothing took them off again.

**Fix.** Every command that gives out slots first removes the ratings of slots that are still free.

**Cost.** That counts as a lower rating, and casts its doubt.

**Test.** `a_new_site_gets_no_rating_that_was_meant_for_another`.
