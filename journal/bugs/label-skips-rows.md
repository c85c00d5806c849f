# `roster label --hosts` skipped rows in silence

**Found by** a model tester, with lists as spreadsheets save them.

**How it showed.** An open quotation mark in a private column swallowed all later rows. A first cell such as `#N/A` made its row a comment, and a row above the headings passed for a title. The command succeeded, and a home that was listed at 10 was granted 600.

**Cause.** The voters' list [had been given checks](host-list-loses-rows.md) for all three. This reader relied on each row having to match a site, which says nothing of a row that it never sees.

**Fix.** It refuses a comment, a title or a later line of a cell that would read as a row. The voters' checks could not be shared, since they go by the host, which this list need not have.
A first attempt looked only for lines with all their cells, and inside the cells as they were parsed. A second tester got past it with short rows, two lists in one file, and one missing mark among quoted names. It now reads each line as it stands in the file.

**Cost.** A title or a comment that looks like a row must begin with `# `.

**Test.** `no_row_is_skipped_in_silence`.
