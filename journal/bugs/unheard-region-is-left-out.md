# A region that could not send has its updates fail after the healing

**Found by** a model tester, on 600 real voters.

**How it showed.** One region could not send for 10 s. After the healing its scans returned at once, but its updates failed for 8 s more, and the scans' p99 on fibre was 4.3 s meanwhile.

**Cause,** inferred from the matching times. Its voters leave the rounds about 3 s into the cut. They say so after 0, 1, 3, 7 and 15 s, and not when the cut heals. A voter that has missed the word drops their entries from bundles, and must then fetch those whole.
A small fleet hides this, since there a voter may return after 2 s, and soon reminds all who send it anything.

**Fix.** None: this is open. On a build that mimics a large fleet, the tester had a voter tell all again when its feed first answers. No update then failed, in one run.

**Test.** `known_issue_a_region_whose_word_was_missed_is_left_out` loses the region's words for 8 s after the healing, and 78 of its updates time out. With the words, none does.
With no such loss, up to 100 simulated voters did not show the bug. So only a fix that does without the word passes this test, and one that repeats it sooner needs another.
