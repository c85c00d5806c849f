# Thin voters' calls failed as a load began

**Found by** a model, [on 600 real voters](../follower-mode.md#among-600-real-voters).

**How it showed.** 316 to 917 calls of the 28 thin voters failed in every run's first seconds.

**Cause.** They were in the rounds, and had to miss a wave, leave and open a tunnel before their first update could begin.

**Fix.** They [measure their links as they start](../known-links.md), and are on the feed before any load.

**Left.** A link that would carry a busy fleet's small values, but not its large ones, still meets the first wave (`thin_voters_time_out_when_a_load_begins`).

**Test.** `it_is_on_the_feed_before_a_load_begins`.
