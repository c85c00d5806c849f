# A host list lost rows in silence

**Found by** a model tester.

**How it showed.** A row that began with `#N/A`, stood above the headings or followed an open quotation mark gave no site. `apply --retire` then retired a running site for good.

**Cause.** Three rules skipped lines without looking at them.

**Fix.** One check now reads every line that gave no site, whatever skipped it. It refuses a line that looks like a site's, and names one that only could be, such as a row that was commented out. Refusing every cell of several lines would be simpler, but spreadsheets save notes so.

**Test.** `a_row_that_would_give_no_site_is_refused_by_its_line`, and the two tests after it.

**Cost.** A title that reads as a whole row, such as `Exported,2027` above two columns, now needs `# ` before it. So does a row that is commented out with no space, unless its first cell is the host.
