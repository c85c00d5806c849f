# A proxy's 413 erased saved topics

**Found by** a model tester.

**How it showed.** Behind nginx with a limit of 16 KB, a message of 3 KB erased the largest of 14 KB of topics.

**Cause.** The bridge guessed a limit of three quarters of the refused value, which was less than it had saved.

**Fix.** The guess is never below a shorter value that may have been saved.

**Test.** `a_guessed_limit_spares_the_saved_topics`.

**Cost.** None.
