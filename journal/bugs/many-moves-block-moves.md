# After 500 changes of sites, no site could move

**Found by** a model tester, on real processes.

**How it showed.** Every `submit` of a move timed out, after 6 s of the node's processor.

**Cause.** To find the addresses that sites had left, the check of a move replayed the whole history once for each change of a site.

**Fix.** A roster notes each address as it is left.

**Test.** `earlier_places_are_found_after_thousands_of_moves`.

**Cost.** None.
