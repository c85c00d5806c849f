# A voter that was away said that it had lost its quorum

**Found by** a model tester.

**How it showed.** All its calls finished, but its status gave a margin of -4 among seven, and blamed five healthy sites.

**Cause.** A poll that a sponsor carried did not note whose tags it had checked.

**Fix.** It notes them by the same code as any poll. A model tester then showed it again where a view takes seconds, so the node also allows for the gap between its polls.

**Test.** `one_that_is_away_hears_the_voters_that_answer_its_polls`.

**Cost.** None.
