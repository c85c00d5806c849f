# After a blackout, a thin voter fails calls long after the rest serve

**Found by** a model tester, on 600 real voters, and then on 19.

**How it showed.** Among 600, thin voters still failed calls 36 s after the rest had returned. Among 19, one failed for 11 to 17 s longer than fibre, where its bytes need at most 6.5. The 36 s were not reproduced on a small fleet.

**Cause.** The voter forgets that it was away, and starts in the rounds. Most ways out need it to have joined, or to have seen its link without a queue. So for 6 to 17 s it gets waves that it cannot use, and fetches a view uncompressed.

**Fix.** None: this is open. The tester had a far voter leave once a round ends without it, and then stay away. That gave 4, 11 and 17 s.

**Test.** `known_issue_a_thin_voter_lags_after_a_blackout`. The simulator shows less than real processes do: 7.5 to 10.5 s, of which five seeds in twelve pass the 9.5 that are allowed.
