# A lying node filled its archive's memory

**Found by** a model tester.

**How it showed.** It sent cells and no view, and the archive took 1.2 GB in 11 s.

**Cause.** Neither the cells that were held nor the length of a piece had a cap.

**Fix.** A roster is checked as it arrives. A cell must be of one of its slots and no longer than a body, and a piece that is longer than any true one is refused by its length.

**Test.** `it_holds_no_cell_or_piece_that_no_view_has_room_for`.

**Cost.** A roster is checked twice for each connection, and may take 64 MiB. A liar can still make it hold the largest view of the true roster, about 100 KB for each slot.

## What is left

A model tester later found two more ways, each in three runs of three. Release 0.5.0 has both, and neither has a fix or an expected failure.

- A roster that the liar signs with an operator's key of its own is decoded before the archive compares it with the one that it has. One of 12 MB took 1.1 GB, and one of 66 MB 5.7 GB.
- The Rust client reads an error's body whole. One of 1.2 GB took as much memory.
