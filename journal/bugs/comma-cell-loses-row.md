# `apply --retire` still retired a listed site

**Found by** a model tester, on real processes.

**How it showed.** A row named `#3 Mill`, or one after a ditto mark, was skipped in silence if a quoted cell with a comma stood left of its host. So was a failed formula in a list of one column.

**Cause.** Skipped lines were searched for hosts with their quotation marks removed, which shifted the columns. And a retirement rested on that guess.

**Fix.** The guess respects quoted cells, and a retirement no longer rests on it. `apply` retires nobody while any line gives no site, unless that is blank, repeats the headings, or is a `# ` comment that cannot be a row.
`Err:502`, and a list whose only headings are in a comment and in another order, are refused too.
A second tester found rows that this still missed: with tabs, an empty cell before the `#`, or a second `#` after it. Both keep their columns now.

**Test.** `no_site_is_retired_while_a_line_that_gave_none_may_be_its_row`, `a_row_that_would_give_no_site_is_refused_by_its_line`.

**Cost.** To retire a site, a title needs `# ` before it, and each cell must be on one line.
