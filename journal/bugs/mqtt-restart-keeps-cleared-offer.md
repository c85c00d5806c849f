# An offer that was cleared in an outage stayed, with no error

**Found by** a model tester.

**How it showed.** Eight offers came just before the bridge restarted, and were cleared meanwhile. All stayed. So did one after a cut, if its topic had had an unretained message.

**Cause.** The bridge took a topic that had last retained nothing for one whose device never retains.

**Fix.** [That guess is gone](../mqtt.md#one-memory-for-cuts-and-restarts). Any small message is surveyed at once, and one that may have been cleared before its survey is named.

**Test.** `the_rule_holds_in_any_history`, `an_unsurveyed_message_that_may_have_been_cleared_is_named_whatever_came_before_it`.

**Cost.** A topic that is never retained takes up to five surveys in 5 s, where it took one. It is named, once for each connection, if an outage or a backlog comes between its last message and that survey. It is also named at a start with no diary, unless it speaks within 5 s.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
