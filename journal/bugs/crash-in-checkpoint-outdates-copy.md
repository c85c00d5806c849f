# `trust-copy` refused the newest copy after a crash in a checkpoint

**Found by** CI, in the audit's `beyond_f`. A node was killed, and its folder copied. `trust-copy` said that a node had run since.

**Cause.** A second anchor shows a later run, unless the spare log names it. A checkpoint made its anchor first, and the node died before it had written to the spare.

**Fix.** The spare gets its header before the anchor is made.

**Test.** `nor_by_a_crash_just_after_a_checkpoint_has_made_its_anchor`.

**Cost.** One more sector or block for each checkpoint, and no more syncs.

**Two crashes.** Crashes in two checkpoints running still left an anchor that nothing named, as a model tester saw once. A checkpoint now first removes the anchor that the spare names (`nor_by_crashes_in_two_checkpoints_running`).

**Left.** Where names cannot be exchanged, a crash just after the rename leaves such an anchor too (`known_issue_a_crash_after_a_plain_rename_outdates_a_copy`). By reading, so can a power cut before the spare's header is synced. `trust-copy` then refuses, and nothing is lost.
