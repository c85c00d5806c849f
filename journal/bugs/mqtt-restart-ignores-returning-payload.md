# After a restart, the bridge ignored an alarm that had come again

**Found by** a model tester.

**How it showed.** A device retained `alarm` again while the bridge was off. The slot kept its last message, with an error, if that was a clearing, or if the bridge had last connected just after the broker's start. Also, a topic's first message that was cleared before its survey stayed with no error.

**Cause.** The first two came from [the fix for crashes](mqtt-broker-crash.md). It never noted that a clearing was confirmed, and it dated the outage from the topic's last survey. In the third, a topic that had never been surveyed passed for one that is not retained.

**Fix.** A confirmed clearing is noted. Each connection notes a later time at which all was current. A topic that may have been retained gets a second look, and an error.

**Test.** `a_payload_that_returns_while_the_bridge_is_off_is_followed_after_a_clearing_or_an_earlier_boot`, `a_first_message_that_may_have_been_cleared_before_its_survey_is_named`.

**Cost.** None.
