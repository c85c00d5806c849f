# An archive's fast clock hid a sale that a disaster had lost

**Found by** a model tester.

**How it showed.** The clock was a week ahead for 2 s. A later disaster lost a sale for the next day that the archive had missed, and the ledger said that nothing was sold, with no mark.

**Cause.** It spared the periods that the calendar had closed when the gap began, by the archive's date, which never falls.

**Fix.** A period is spared only if the sites show that too: one of them has claimed so far past it that it cannot have been on sale.

**Test.** `a_ledgers_fast_clock_unmarks_nothing_that_a_disaster_may_have_lost`.

**Cost.** A disaster marks up to 50 more hours of the past, or all of it if no site listed anything.
