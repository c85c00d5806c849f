# A claim that was given back was granted again

**Found by** a model tester. A give-back landed after its node had crashed and started again. A rival was granted that power, and a repeat of the first claim was granted too: 1,200 of 1,000.

**Cause.** The desk read its slot once under each roster, and trusted the mark of a grant that it had inherited.

**Fix.** Every call begins with a scan, and the desk takes over any claims in its slot that it did not write. An inherited grant is unsure until a view has room for it again.

**Tests.** `a_give_back_that_lands_after_a_crash_is_not_undone_by_a_repeat`, `two_processes_with_one_key_erase_no_grant_if_they_run_in_turn`.

**Cost.** One scan for each call at a voter. After a restart, a repeat gets `unsure` if the pool is over its limit by then.
