# A quiet pool kept its past while a busy one lost open periods

**Found by** a model tester.

**How it showed.** A voter that sold in two pools dropped 19 of today's periods, and kept 144 past ones.

**Cause.** Room came from the largest book, unless every period of another was past.

**What failed.** Going by a book's lowest period. A second model tester saw a pool of whole days lose today at noon, as `a_day_that_has_begun_outlasts_its_past_quarters_of_an_hour` shows.

**Fix.** A book whose second period is before the largest's first, and seems to number its periods alike, gives way first.

**Test.** `a_quiet_pools_past_leaves_before_a_busy_pools_open_periods`

**Cost.** If two pools' numbers are within a tenth of each other by chance, the lower one gives way first.
