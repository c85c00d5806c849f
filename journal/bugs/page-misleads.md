# The status page misled in small ways

**Found by** a model tester.

**How it showed.** A search for "Battery A" found B, C and D, "27" found every address, and "zurich" and "node 5 (Weir)" found nothing. The table of sites showed old rows as live, and was blank if a survey failed. A demoted voter said "Retired", and a reservation made a value look new. A dead site's age read as the lesser, a guest gave no reason for an unknown slot or a lost quorum, and a long name ran off the screen.

**Cause.** Each was a case that the page had not allowed for. Ages went by the slot's seq, which a reservation raises too.

**Fix.** Single letters and numbers match only whole words, and accents are ignored. Rows go when the table closes. An age stays if only the claims have changed. The rest are changes of wording.

**Test.** The last seven in `tests/web/test_page.py`, from `test_a_search_finds_what_was_meant` on.

**Cost.** A node compares the claims of each slot that has changed.
