# A full list forgets the ids of claims that hold nothing

**Found by** a model tester.

**How it showed.** At a light site with a full list, a bid timed out and was cancelled. Its repeat came a second later, and was granted.

**Cause.** A list has 8 KiB, or 2 KiB at a light site, so the next bid that needs room takes that of a cancelled id. A short bid that was merged could be claimed twice in the same way.

**Fix.** The desk remembers the last 16,384 claims that it has taken off its list, each with its range of periods, so an id can still come back for others. A request that is held up on its way reaches only the process that it was sent to.
At first those were only in memory, so a repeat after a restart was a new claim. The node now appends them to `data/departed`, and syncs that before the write that drops them from the list. 0.5.0 ignores the file, so the disk format stays.

**What is left.** A spare, or a site that has lost `data/` or can write none, still takes the repeat for a new claim. That is judged and counted like any other, so nothing is oversold.

**What was ruled out.** A list of bounded size cannot keep every id. It could refuse all new ids in the periods of those that it has forgotten, but a site that revises its bids would then be shut out of open periods. A Bloom filter would fill up, and then tell new bids that they were given back.

**Test.** `a_full_list_forgets_no_id_that_a_late_call_may_have`. `a_new_process_that_has_the_folder_forgets_no_id_that_a_full_list_has`, and on real processes `restart_forgets_a_cancelled_id`. `known_issue_a_site_with_no_folder_grants_a_cancelled_bid_that_a_full_list_has_forgotten` is expected to fail.

**Cost.** Up to 2 MiB of memory and as much on disk at a site whose list is always full, and one sync before each write that gives up an id.
