# A drop behind a few large messages went unnoticed

**Found by** a model tester.

**How it showed.** With `max_queued_messages 20`, Mosquitto dropped a retained message, and the bridge never fetched it.

**Cause.** A backlog took 64 messages.

**Fix.** It takes 16. Fewer would make a survey's own answers a backlog, so the manual states that limit.

**Test.** `a_drop_behind_a_few_large_messages_ends_the_present_value`.

**Cost.** A ping after four messages in place of 16, at most one for each round trip.
