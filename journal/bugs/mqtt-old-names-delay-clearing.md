# Old names delayed a clearing

**Found by** a model tester.

**How it showed.** After 10,000 short-lived topics, an offer that was withdrawn in an outage stayed for over a minute, with no error.

**Cause.** A new connection asks about every topic that its first survey lacked, eight in each round trip. Long-cleared ones took equal turns with those that the slot shows.

**Fix.** Cleared topics have a line of their own. It gets one place in eight, and any that the rest leave.

**Test.** `old_names_do_not_delay_a_clearing`.

**Cost.** None.
