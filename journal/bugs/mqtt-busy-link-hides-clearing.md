# On a busy link a cleared topic stayed for over a minute, in silence

**Found by** a model tester.

**How it showed.** At 1,000 messages a second and a round trip of 200 ms, it took 67 s to over 90.

**Cause.** Nearly every survey met a backlog, in which the broker may have dropped its answer.

**Fix.** An error names the topic after three such surveys. It is still emptied only by a clear one, since a broker that drops much would otherwise empty good topics.

Those backlogs were no queues, though, only what a far link has in flight. A survey now counts just the messages that come after the shortest round trip so far. Full and narrow surveys also take turns, since such a link always needs a full one.

**Test.** `a_cleared_topic_is_named_while_every_survey_meets_a_backlog`, `the_rule_holds_on_a_far_link_that_is_always_busy`.

**Left.** A topic still stays, with an error, while every survey meets a real queue.

**Cost.** None.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
