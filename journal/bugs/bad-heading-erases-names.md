# One bad byte in a heading erased every site's name

**Found by** a model tester, on real processes.

**How it showed.** A list in Windows-1252 had a no-break space after `name`. `apply` gave a note, and erased all names.

**Cause.** Only a bad cell was refused. A column that was left out for its heading, or as the 17th label, counted as removed.

**Fix.** A heading that is not UTF-8 is refused, and so is any column that does not fit and that sites have as a label. A list with no names erases none.

**Test.** `a_list_with_no_names_erases_none`, `a_column_that_does_not_fit_erases_no_label`, `a_row_that_would_give_no_site_is_refused_by_its_line`.

**Cost.** `apply` cannot erase a fleet's last name.
