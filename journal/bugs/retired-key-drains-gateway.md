# A retired guest's key drew megabytes from a voter

**Found by** a model tester. With 130 KB of asks, a retired key drew over 30 MB in 10 s.

**Cause.** A retired guest is shown the changes, so that it learns of its retirement. Each ask got them all, from the listed guests' budget.

**Fix.** Retired keys share small budgets of their own for reads, sends and memory, and are the first to lose their seats.

**Cost.** Many guests that are retired at once learn of it more slowly.

**Test.** `a_retired_key_is_shown_the_roster_from_a_small_budget_of_its_own`
