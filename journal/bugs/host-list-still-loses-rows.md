# Ditto marks and other errors still lost rows of a host list

**Found by** a model tester.

**How it showed.** Two ditto marks left of the hosts swallowed a row, and so did a host cell of `#Name?` or `########`. `apply --retire` then retired a running site. Valid lists with a cell of two lines were refused.

**Cause.** The first fix read a swallowed line with its quotation marks, knew only some spellings of errors, and took a row's own host on its second line for another site.

**Fix.** Lines are read without their quotation marks, and a row may have one that looks like a site. A whole row that begins with `#` is refused unless a sentence, a heading or a host follows.

**Test.** `a_row_that_would_give_no_site_is_refused_by_its_line` and `titles_comments_and_notes_of_several_lines_still_read`.

**Cost.** None.
