# The bridge fetched all retained messages every 5 s

**Found by** a model tester.

**How it showed.** One changing topic beside 200 KB cost 3.5 GB a day.

**Cause.** It subscribed to every filter again to learn of one topic.

**Fix.** It subscribes to the changed topics by name.

**Test.** `unchanged_messages_are_not_fetched_again_and_again`.

**Cost.** A subscription and one more copy of the message, for each topic that has changed, about once in 5 s.
