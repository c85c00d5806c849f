# A quiet pool kept its past while a busy one lost open periods

**Found by** a model tester.

**How it showed.** A voter that sold in two pools dropped 19 of today's periods, and kept 144 past ones.

**Cause.** Room came from the largest book, unless every period of another was past.

**What failed.** Going by a book's lowest period. A second model tester saw a pool of whole days lose today at noon, as `a_day_that_has_begun_outlasts_its_past_quarters_of_an_hour` shows.

Two more model testers then broke a pair of rules, for idle and for older books. A day that was its pool's only period went at noon, and pools that count in their own units, or from 0, were never compared.

**Fix.** One rule: the book whose lowest period ends first gives way, if that is before the largest book begins. `extent.rs` converts between pools by the usual units, from seconds to days. At first it allowed an error of 15%, and a model tester saw it take 96 for 100, so that open days went first (`dates_weeks_and_months_that_are_open_outlast_past_shorter_periods`).

**Tests.** `a_quiet_pools_past_leaves_before_a_busy_pools_open_periods`, `past_hours_leave_before_open_quarters_if_pools_count_in_their_own_units_or_from_0`

**Cost.** If two pools' numbers match by chance, the lower one gives way first. Pools that count from different beginnings are not compared, so the larger gives way.
