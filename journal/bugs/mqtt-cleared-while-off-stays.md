# A message that was cleared while the bridge restarted stayed

**Found by** a model tester.

**How it showed.** An offer came live, and was cleared while the bridge was off. The slot showed it for good.

**Cause.** The first fix for cleared messages took a message with a time to be one that the broker had not retained.

**Fix.** The slot records whether the broker retains a topic, by putting the time after the payload. A new field would have taken room from slots that are full.

**Test.** `a_restart_tells_a_cleared_message_from_one_that_was_never_retained`.

**Cost.** One more update when a topic is first retained.
