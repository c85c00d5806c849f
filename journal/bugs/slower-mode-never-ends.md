# A distant voter never voted again after a passing fault

**Found by** a model tester.

**How it showed.** A voter 400 ms from the rest skipped the waves for good after an outage of 3 s. One with a distant sponsor stayed away after its link had recovered.

**Cause.** Each slower mode ended only after quick fetches. Distance alone makes a fetch slow, and so can a lying sponsor.

**What failed.** At first every voter tried the rounds after a minute. A model tester found that one on a steady 300 kbit/s then failed 15 to 46 of 675 calls, for up to 12 s on end.

**Fix.** A node tries the waves again after 8 s, whatever it has measured. It tries the rounds after a minute if round trips explain its views' time, and otherwise after an hour. Each trial that fails doubles the wait, up to a minute and an hour. It takes another sponsor each minute.

**Test.** `a_distant_one_votes_again_after_each_outage`, `one_whose_upstream_is_distant_votes_again` and `one_whose_link_stays_thin_is_spared_an_early_trial`.

**Cost.** Once an hour, calls at a voter whose link stays thin can time out for the seconds that it takes to leave again.
