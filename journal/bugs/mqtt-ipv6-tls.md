# `mqtts://[::1]` never connected

**Found by** a model tester.

**How it showed.** It retried for ever.

**Cause.** The brackets stayed in the server's name.

**Fix.** They are dropped, and a name that no certificate can have is refused at the start.

**Test.** `a_broker_is_found_however_it_was_typed`.

**Cost.** None.
