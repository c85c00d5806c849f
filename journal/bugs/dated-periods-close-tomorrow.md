# Periods that are written as dates were taken for wild

**Found by** a model tester, in the fix for [open periods](open-periods-are-dropped.md). With `YYYYMMDDHHMM`, today's grants dropped tomorrow's periods, and kept past ones.

**Cause.** Such numbers jump at midnight, by more than 400 of their least step.

**Fix.** A period that looks wild goes before the lowest only if it was claimed earlier than that, or is over twice as high as the granted one.

**Tests.** `periods_that_are_written_as_dates_leave_from_the_past`.

**Cost.** A wild period that is under twice the granted one now outlasts the periods that were claimed before it.
