# A lying upstream could fill a follower's memory with pieces of a view

**Found by** a model tester, [by reading](../polls-through-both-voters.md#a-model-testers-leads). Reading the fix's code gave the second cause. Neither was shown on real processes.

**Cause.** A follower gathered eight pieces before it checked any. A true one has 16 KiB and a value, but a liar's can have 5 MB among 100,000 slots, and take 12 once decoded.
Also, a packed cell keeps its whole message in memory until its view ends, and the decoder allowed bytes after the last cell. No room counted those, so each cell of a view could hold a megabyte.

**Fix.** Pieces are checked as soon as they take 1 MiB, and no further one is taken meanwhile. The decoder refuses bytes after the last cell, which no release has sent.

**Tests.** `a_large_piece_is_checked_before_the_next_is_taken`, `nothing_may_follow_the_last_cell`.

**Cost.** A view of tens of thousands of tiny cells takes twice the hand-overs between threads.

## What is left

A view's room counted only the bytes of values, so [void cells were free](void-cells-fill-guests.md).
