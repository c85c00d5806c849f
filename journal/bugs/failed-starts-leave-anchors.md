# Each start on a full disk left one more file

**Found by** a model tester.

**How it showed.** After 14 starts on a full tmpfs, `data/` had 15 anchors. systemd starts a node every second, so a small volume would run out of inodes.

**Cause.** A checkpoint makes its anchor first, and only one that succeeded removed any.

**Fix.** A checkpoint that fails before its log is whole removes its own anchor.

**Test.** `a_checkpoint_that_fails_leaves_no_anchor_behind`.

**Cost.** None.
