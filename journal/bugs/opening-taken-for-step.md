# A second program's opening was taken for the first's late step, and dropped behind a 200

**Found by** a model tester. A program scanned between the two saves of another's opening, and so opened with that one's writer. It got 200, and the slot kept an older value.

**Cause.** The node took step 0 of a writer that it had given out for an overtaken step, so that programs could count from 0.

**Fix.** Step 0 after a later step of its writer is always refused, with no effect.

**Test.** `an_opening_that_scanned_a_running_writers_number_is_refused`. It replaces a test that asserted the old answer. `test_stamps_order_updates_that_overlap` now counts from 1.

**Cost.** A program that counts its steps from 0 gets 409 if that step is overtaken. It must count from 1, as docs/api.md says.

**Dropped.** Telling the two apart by the ticket: a second program's opening can have the lower ticket too.

That left out an opening which arrives before the first program's step 1: see [replaced-writer-still-writes.md](replaced-writer-still-writes.md).
