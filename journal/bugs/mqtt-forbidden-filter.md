# The bridge said nothing when its filter was forbidden

**Found by** a model tester.

**How it showed.** With such a rule in Mosquitto's `acl_file`, it said only "Subscribed".

**Cause.** Mosquitto grants the filter, and then sends nothing, just as for quiet topics.

**Fix.** If a connection brings no message in 5 s, a note says what to check.

**Test.** `a_connection_that_brings_no_message_says_so_once`.

**Cost.** One line for each connection to a quiet broker.
