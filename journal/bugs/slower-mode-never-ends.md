# A distant voter never voted again after a passing fault

**Found by** a model tester.

**How it showed.** A voter 400 ms from the rest skipped the waves for good after an outage of 3 s. One with a distant sponsor stayed away after its link had recovered.

**Cause.** Each slower mode ended only after quick fetches. Distance alone makes a fetch slow, and so can a lying sponsor.

**Fix.** A node tries the usual mode again whatever it has measured: the waves after 8 s, and the rounds after a minute. Each trial that fails doubles the wait, up to a minute and 16 minutes.

**Test.** `a_distant_one_votes_again_after_each_outage` and `one_whose_sponsor_is_distant_votes_again`.

**Cost.** A voter whose link stays thin pays for each trial with the seconds that it takes to leave again, and its calls can time out then.
