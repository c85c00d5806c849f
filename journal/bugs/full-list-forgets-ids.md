# A full list forgets the ids of claims that hold nothing

**Found by** a model tester.

**How it showed.** At a light site with a full list, a bid timed out and was cancelled. Its repeat came a second later, and was granted.

**Cause.** A list has 8 KiB, or 2 KiB at a light site, so the next bid that needs room takes that of a cancelled id. A short bid that was merged could be claimed twice in the same way.

**Fix.** In part. The desk remembers the last 16,384 claims that it has taken off its list, each with its range of periods, so an id can still come back for others. A request that is held up on its way reaches only the process that it was sent to.
A caller that repeats such a claim after the node has restarted still makes a new one. That is judged and counted like any other, so nothing is oversold.

**What was ruled out.** A list of bounded size cannot keep every id. It could refuse all new ids in the periods of those that it has forgotten, but a site that revises its bids would then be shut out of open periods.

**Test.** `a_full_list_forgets_no_id_that_a_late_call_may_have`. `known_issue_a_new_process_grants_a_cancelled_bid_that_a_full_list_has_forgotten` is expected to fail.

**Cost.** Up to 2 MiB at a site whose list is always full.
