# A grant that a crash left unmarked loses its past

**Found by** a model tester by reading, and then by the load of bids under faults: 7 give-backs of 3,747, among kills and lost disks.

**How it showed.** Each lowered a granted reservation in a period that was over, as its caller had asked. Any other grant keeps such a period, since it may have been delivered. Nothing was oversold.

**Cause.** A grant is answered [before it is saved as granted](undecided-claim-stays.md). The next process cannot tell it from a bid that lost, whose past a ledger must not take for sold. We matched the seven to this by their answers, and did not trace each to its crash.

**Fix.** The mark is [saved before the answer](../marking-first.md), which costs each grant one more acknowledgment.

**Test.** `a_grant_keeps_its_past_through_a_crash_just_after_its_answer`.
