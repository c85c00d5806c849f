# Commands aborted on a closed output, some after they had changed files

A model tester found it.

**How it showed.** With an output that was closed or full, 19 of 32 cases ended in SIGABRT. `roster operator` had made its key and not changed the roster, and `submit`
had sent one change of two.

**Cause.** `println!` and its kin panic on a failed write.

**Fix.** A command that acts prints through `say!` and `note!`, which ignore a failure, so it finishes its work and its status tells the truth. `bench` and `check` save their
files and give their verdict first, and then fail if the report could not be written, unless its reader just left. A lint forbids the other macros in the three crates that hold commands.

**Test.** `a_command_whose_output_is_full_still_does_its_work_and_says_so_by_its_status`, in `tests/cluster/commands.rs`.

**Cost.** None.
