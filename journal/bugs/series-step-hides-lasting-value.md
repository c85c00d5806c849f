# A series with a step skipped a value that lasted

**Found by** a model tester.

**How it showed.** In a quiet fleet, a total that held for three steps was in no row. The page plotted a spike of 1.3 s for 70 s.

**Cause.** A step took the first view after it, and not the one that was in force.

**Fix.** Each step after `from` takes the last view that was kept by then, and no view comes twice.

**Test.** `a_series_with_a_step_has_the_value_that_was_in_force_at_each`.

**Cost.** Two rows can now be less than a step apart, since each has its view's own time.
