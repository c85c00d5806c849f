# A topic that had once not fitted stayed out

**Found by** a model tester.

**How it showed.** A retained topic did not fit for 2 s, and never reached the slot, though that was then empty.

**Cause.** The bridge dropped such a message, and waited for the topic's next.

**Fix.** The shortest such messages wait for room, up to 64 KiB of them. So do those that a lower limit has put out. An error names every one, as before.

**Test.** `a_topic_that_was_left_out_gets_in_once_there_is_room`, `a_topic_that_a_lower_limit_put_out_returns_but_not_under_a_new_key`, `each_topic_is_right_or_named_after_any_writes`.

**Cost.** While any wait, a light site refuses one write a minute as too long. In a slot that is too small, one that waits takes any room that another topic frees, which may then be the one left out and named.
