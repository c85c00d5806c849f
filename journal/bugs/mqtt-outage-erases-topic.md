# An outage of the broker erased a full slot's largest topic

**Found by** a model tester.

**How it showed.** A light site's value of exactly 256 bytes lost a topic when the broker restarted.

**Cause.** `false` is a byte longer than `true`.

**Fix.** A space pads the shorter one.

**Test.** `test_an_outage_erases_nothing_from_a_full_light_site`.

**Cost.** One byte.
