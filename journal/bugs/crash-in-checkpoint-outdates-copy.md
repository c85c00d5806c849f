# `trust-copy` refused the newest copy after a crash in a checkpoint

**Found by** CI, in the audit's `beyond_f`. A node was killed, and its folder copied. `trust-copy` said that a node had run since.

**Cause.** A second anchor shows a later run, unless the spare log names it. A checkpoint made its anchor first, and the node died before it had written to the spare.

**Fix.** The spare gets its header before the anchor is made.

**Test.** `nor_by_a_crash_just_after_a_checkpoint_has_made_its_anchor`.

**Cost.** One more sector or block for each checkpoint, and no more syncs.

**Left.** By reading, crashes in two checkpoints running leave an anchor that nothing names. `trust-copy` then refuses, and nothing is lost.
