# `roster show` and `--dry-run` reported success although their output was lost

A model tester found it.

**How it showed.** With their output on a full disk, both exited 0 with no word.

**Cause.** They dropped the error of the write, as commands that act must. But to print is all that these do.

**Fix.** They fail, as `scan` does. A reader that leaves early, such as `head`, is still no failure.

**Test.** `a_command_whose_output_is_full_still_does_its_work_and_says_so_by_its_status`, in `tests/cluster/commands.rs`.

**Cost.** None.
