# A voter's guests waited out its pause twice

**Found by** a model tester. After a pause of 4 s, a voter served its own clients, but no guest for 3.2 s more. That showed in 3 of 55 pauses that were aimed at a busy gateway thread.

**Cause,** as read from the code. A fix for [hostile guests](hostile-guests-fail-correct-ones.md) took the thread's rest from the runtime's busy time, which is told only when the runtime parks. So one turn spent from the budgets after the pause, and the next added the whole pause on top.

**Fix.** A rest is never longer than the time since the last turn. The thread's own sleeps count at once, so that they are not dropped as late. Connections that never pause are read between turns, and give back at most one full budget for a rest that came before their last piece.

**Tests.** `a_pause_is_not_counted_after_the_turn_that_followed_it`, `a_pause_that_is_skipped_late_holds_up_no_turn_for_as_long_again` and `the_threads_own_rest_counts_before_the_runtime_has_parked`. The tester's script held for 7 pauses, which is too few to prove the fix. Among 500 hostile guests, 4 of 44 calls failed in one run of a debug build on a full machine.

**Cost.** Budgets grow during a wait for a core that is told too late. This was not measured.
