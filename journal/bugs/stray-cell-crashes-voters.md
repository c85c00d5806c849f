# One liar crashed every voter at any change of the roster

**Found by** a model tester.

**How it showed.** A liar kept offering a cut whose one entry had an annex's number. When the operator submitted a change, every correct voter panicked, and did so again after each start.

**Cause.** Any fetched batch may list annexes, since a hand-over's does. A voter that holds a bid checks all of a cut's signatures before the kernel sees the cut, and the pool indexed its table with the number of the forged entry.

**Fix.** A cut is dropped as soon as its list shows a number that is no owner's, before any value is gathered. The check is on the cut and not on the fetch, because a cut can also name a true hand-over's batch. The pool no longer indexes its table with a caller's number.

**Test.** `cells::a_cut_that_lists_an_annex_stops_no_change_of_the_roster` in the simulator's `stalls`.

**Cost.** One pass over a cut's list in each turn that serves it.
