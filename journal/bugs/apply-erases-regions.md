# `apply` moved every site to the region "default"

**Found by** a model tester, with a list whose column was headed `Grid region`.

**How it showed.** `apply` signed and submitted a move for every site, and totals by region then had one group.

**Cause.** A row with no region read as one that names "default". Names [had a guard](apply-erases-all-names.md) for this, and regions had none.

**Fix.** A row that gives no region leaves its site's alone, as one with no role or port does.

**Cost.** None.

**Test.** `a_row_with_no_region_moves_no_site`.
