# A repeat was refused while its claim still counted

**Found by** a model tester, in two of seven runs of its load. 0.5.0 kept such a claim, and granted the repeat.

**How it showed.** A crash left a bid undecided, and its first period ended. The repeat got `over` at once, and rivals counted the later periods until the site's next write, which at a light site is a whole gap away.

**Cause.** The new process withdraws such a claim in memory, and refused a call that had no effect on the list without waiting for any write.

**Fix.** No call for that claim is refused on arrival until its withdrawal is saved. A new claim is listed at once, and shares the write.

The first fix covered only a crash. The tester then showed the same for a claim whose caller had hung up.

**Tests.** `a_repeat_of_a_bid_that_a_crash_left_undecided_is_refused_only_once_that_counts_no_more`, `so_is_one_of_a_bid_whose_caller_has_hung_up`.

**Cost.** One more acknowledgment for such a refusal.
