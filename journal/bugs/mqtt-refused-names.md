# A broker that refuses single topics kept cleared ones in the slot

**Found by** a model tester.

**How it showed.** By reading, and then in the model.

**Cause.** Only a subscription by name could confirm that a message was gone.

**Fix.** A second subscription to the filters does that too.

**Test.** `a_cleared_message_is_emptied_at_a_broker_that_refuses_single_topics`, and 300 seeds of the model.

**Cost.** None.
