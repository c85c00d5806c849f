# An old restart of the broker made the bridge ignore an alarm

**Found by** a model tester.

**How it showed.** An alarm was cleared, and the broker restarted. The alarm returned 30 s later, during a cut of 1 s, and was ignored with an error.

**Cause.** A cleared topic was never surveyed again, so it kept the date of its first outage.

**Fix.** Each connection surveys every topic, and an outage is dated from the memory's notes alone.

**Test.** `the_rule_holds_in_any_history`, `a_cleared_topic_is_followed_through_a_cut_long_after_the_broker_has_restarted`.

**Cost.** For each connection, one more subscription for every eight topics of which nothing is retained.
