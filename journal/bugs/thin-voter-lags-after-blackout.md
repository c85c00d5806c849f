# After a blackout, a thin voter fails calls long after the rest serve

**Found by** a model tester, on 600 real voters, and then on 19.

**How it showed.** Among 600, thin voters still failed calls 36 s after the rest had returned. Among 19, one failed for 11 to 17 s longer than fibre, where its bytes need at most 6.5. The 36 s were not reproduced on a small fleet.

**Cause.** The voter forgets that it was away, and starts in the rounds. Most ways out need it to have joined, or to have seen its link without a queue. So for 6 to 17 s it gets waves that it cannot use, and fetches a view uncompressed.

Slow first rounds also make peers call it back, if it has left.

**Fix.** It [notes in its folder that it is away](../known-links.md), and begins on the feed. It does not answer the calls of a fleet that is only starting. One that was not away measures its link, and leaves once that has been full for 1.5 s with no view. With half of that wait, cellular voters left too, and again after each return.

**Failed attempts.** The tester had a far voter leave once a round ends without it, and then stay away. That gave 4, 11 and 17 s. Measuring the link alone was too slow among 25 voters.

**Tests.** `a_thin_voter_serves_soon_after_a_blackout`, of whose twelve seeds five failed before, and `it_begins_on_the_feed_after_a_blackout_and_waits_there_for_the_rest`.
