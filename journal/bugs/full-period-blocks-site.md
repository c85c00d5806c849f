# One claim too many held up its whole site

**Found by** a model tester. While any claim was contested, a period's 513th id made calls in other pools time out.

**Cause.** All new claims queued behind one that waited for room.

**Fix.** Only those of the same period do.

**Tests.** `a_claim_that_finds_no_room_holds_up_no_other_period`.

**Cost.** Claims in different periods no longer keep their order in the queue.
