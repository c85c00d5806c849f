# A node forgot a view that it had just sent

**Found by** a model tester.

**How it showed.** A scan with `since` listed every slot, though its view had been sent a moment before.

**Cause.** A view that was sent again kept its old place among the 64 that are remembered.

**Fix.** It moves to the front.

**Test.** `since_forgets_view_just_sent` in `tests/open`.

**Cost.** None.
