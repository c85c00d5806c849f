# A topic that had once not fitted stayed out

**Found by** a model tester.

**How it showed.** A retained topic did not fit for 2 s, and never reached the slot, though that was then empty.

**Cause.** The bridge dropped such a message, and waited for the topic's next.

**Fix.** The shortest such messages wait for room, up to 64 KiB of them. An error names every one, as before.

**Test.** `a_topic_that_was_left_out_gets_in_once_there_is_room`.

**Cost.** While any wait, a light site refuses one write a minute as too long.
