# A lying node filled its archive's memory

**Found by** a model tester.

**How it showed.** It sent cells and no view, and the archive took 1.2 GB in 11 s.

**Cause.** Neither the cells that were held nor the length of a piece had a cap.

**Fix.** A roster is checked as it arrives. A cell must be of one of its slots and no longer than a body, and a piece that is longer than any true one is refused by its length.

**Test.** `it_holds_no_cell_or_piece_that_no_view_has_room_for`.

**Cost.** A roster is checked twice for each connection, and may take 64 MiB. A liar can still make it hold the largest view of the true roster, about 100 KB for each slot.

A model tester later found two more ways: [a roster of the liar's own](own-roster-fills-archives-memory.md), and [a long error](long-error-fills-memory.md).
