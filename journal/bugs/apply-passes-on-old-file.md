# `apply` reported success on an old file

**Found by** a model tester, on real processes.

**How it showed.** With the file of roster 0, `apply --retire` exited 0 while a voter that the list lacked still wrote.

**Cause.** It had nothing to sign or submit, so no node could object.

**Fix.** It compares its file with the node's roster first, as `roster version` does.

**Test.** `apply_refuses_a_bad_cell_a_stale_key_file_and_an_old_roster`.

**Cost.** None.
