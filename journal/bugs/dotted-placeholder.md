# `t.b.d.` and `0.0.0.0` in a host list became members in silence

**Found by** a model tester. Another found that a region's subtotal did too, among plain names.

**Cause.** Any name with a dot inside passed for a full one. A row was taken for a sum only if it was the last and had no region.

**Fix.** A name of single letters or crosses between dots, or an address that stands for no host, is refused unless it has a port. A row that sums up its region, or has
a word for a total in its name, gets the note.

**Tests.** `a_word_for_a_total_or_a_placeholder_never_becomes_a_member` and `a_row_that_stands_out_is_taken_and_named`.

**Cost.** A real host named like `a.b` must be written with its port.
