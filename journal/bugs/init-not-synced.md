# `init` ended before its keys and rosters were safe on disk

A model tester found it with strace.

**How it showed.** The name of the cluster's folder was never synced, nor was any node's `roster.toml`. A power cut could take every key with it.

**Cause.** `create_dir_all` makes every missing parent, and only the last name was synced. The links to the roster, `nodes.csv` and the note in
`operator.signed` were made with no sync at all. `keygen` had the first fault too.

**Fix.** `create_folder` syncs each name that it makes, and the other three go through helpers that sync.

**Test.** `all_that_a_command_makes_is_synced_before_it_ends`, in `tests/cluster/files.rs`. A preloaded `fsync` notes what each call makes durable, and the test
compares that with every file and name on the disk, so it also covers files that a command gains later.

**Cost.** One more sync for each node that `init` makes.
