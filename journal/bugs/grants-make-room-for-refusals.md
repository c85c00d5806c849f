# Grants dropped periods for claims that were being refused

**Found by** a model tester. Six small grants among 96 refusals dropped 20 sold periods.

**Cause.** A grant made the spare room anew, while undecided claims were in it.

**Fix.** It leaves their bytes out of the count.

**Tests.** `a_grant_makes_no_room_for_claims_that_are_being_refused`.

**Cost.** None is known.
