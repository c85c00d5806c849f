# An interrupted `init` or `up` left half a cluster that blocked the next

A model tester found it.

**How it showed.** After Ctrl-C, SIGKILL or a full disk, a few folders stayed with no roster, and every later run refused to overwrite them. On exFAT `init` always
failed, and left secret keys behind.

**Cause.** The files were made in place, and nothing was undone. The roster could only be hard-linked.

**Fix.** The cluster is made in a hidden folder, which is renamed once it is whole. Its entries are then moved up, the roster last. The next run removes an unfinished
folder, and completes the move of a finished one, since a node that was moved may have run. One rename of the whole would be simpler, but the cluster's folder may be a
mount point or hold other files. A roster that cannot be linked is copied.

**Test.** `an_init_that_is_killed_at_any_step_can_be_repeated_with_or_without_links`, in `tests/cluster/files.rs`.

**Cost.** Four more syncs. An interrupted `keygen` still refuses its own remains, since it cannot tell them from a key that has lost its `data/`.
