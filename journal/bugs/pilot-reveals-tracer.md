# A pilot gave away its tracer's number

**Found by** reading the code. It was not shown with real nodes, and no liar was built for it.

**Cause.** A pilot bore the complement of its tracer's number, and overtakes it. So a liar could return a tracer that still queued at its sender. Among many the first to return it counts,
so one lying neighbour could hide a full link from the sender's gauge. No answer depends on that. A relay could not return it in another's name, since letters bear tags.

**Fix.** The pilot bears a hash of the number (`publisher/gauge.rs`). Recipients only echo it, so the wire is the same.

**Test.** `a_pilot_does_not_give_away_its_tracers_number`.

**Cost.** A hash for each pilot and each echo.
