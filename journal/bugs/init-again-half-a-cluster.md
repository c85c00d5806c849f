# A second `init` completed a cluster of which half had been removed

A model tester found it.

**How it showed.** `init` was killed as it moved its files into place. After `rm -r DIR/*`, the same command left a roster without some members' folders or the operator's key.

**Cause.** The rest waited in a hidden folder, and was moved in with no check that the first part was still there.

**Fix.** The move is completed only if every part is in one of the two places. Otherwise `init` refuses while a file is in its way, and else drops the hidden rest, on
which no node has run, and makes a new cluster.

**Test.** `an_init_that_was_killed_gives_a_whole_cluster_after_its_folder_is_cleared`, in `tests/cluster/files.rs`.

**Cost.** One read of the roster when a move is resumed.
