# The repeat of a delivered grant was refused as if it were new

**Found by** the load of every request under faults, with full lists, once its excuse for that had been taken out. It showed in three of the first five runs.

**How it showed.** A granted reservation was repeated after its period had ended and been dropped. It got `over`, as a claim that was never granted does. So did a bid, at a site that had lost its folder.

**Cause.** The calendar was checked before the dropped periods.

**Fix.** A claim for a period that is over and dropped gets `dropped`, since the site no longer knows.

**Test.** `a_repeat_whose_period_was_dropped_is_not_refused_as_a_new_claim`.
