# A damaged log gave no salvage once the first start on it had failed

**Found by** a model tester, with a full disk.

**How it showed.** The salvage was 404, though `log.damaged` held every slot.

**Cause.** The log is renamed before the checkpoint with its remains is synced, and no later start read it.

**Fix.** A start that finds no records reads the remains of the log that was last set aside.

**Test.** `the_remains_of_a_log_are_given_until_something_else_is_saved`.

**Cost.** Such a start reports a damaged disk again.
