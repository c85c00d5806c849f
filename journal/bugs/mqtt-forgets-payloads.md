# A busy bridge let a crash of the broker set a topic back

**Found by** a model tester.

**How it showed.** After 400,000 messages, a crash of a Mosquitto that gives its uptime took a topic from "0 kW" back to "500 kW", with no error.

**Cause.** A full memory drops a topic's oldest payloads, and leaves a note that stands for any. The uptime was asked for only if the very payload was remembered.

**Fix.** That note makes every payload a possible repeat.

**A regression.** A second model tester found that the like note for a lost diary then counted too, and for ever: a new payload was doubted after each restart of the broker. Now only a full memory's note counts (`a_diary_that_was_lost_once_puts_no_later_payload_in_doubt`).

**Test.** `a_crash_brings_back_no_payload_that_the_memory_has_dropped`.

**Cost.** If such a topic gets a new message between a restart of the broker and the bridge's return, the slot keeps the last until the next comes. An error names the topic.
