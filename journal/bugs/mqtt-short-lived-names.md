# Short-lived names kept every new topic out

**Found by** a model tester.

**How it showed.** After 68,479 topics had been set and cleared, a retained alarm never reached an empty slot.

**Cause.** The session followed each topic for as long as it ran.

**Fix.** Once half of its room is taken, it stops following cleared topics, and fetches any that had found no room. The memory had the same fault: cleared topics could push out a quiet one's past, as the tester then showed with 200,000 of them. It now keeps the last 40,000 of them.

**Tests.** `cleared_topics_make_room_for_new_ones`, `a_topic_that_found_no_room_is_fetched_once_there_is_some`, `short_lived_names_do_not_push_out_a_quiet_topics_past`.

**Cost.** A broker that crashes can bring back a forgotten topic, as it can [one that the bridge never saw](mqtt-broker-crash.md). That takes 40,000 clearings since its last save. No bounded memory can tell such a topic from a new one.
