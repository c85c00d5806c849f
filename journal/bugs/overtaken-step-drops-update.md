# An overtaken step made a plain update give way to an older value

**Found by** a model tester. `stillframe update` exited 0, and the slot kept a value that was acknowledged before the command began.

**Cause.** A late step with no ticket counted as begun on arrival, and raised the highest position although its value was dropped.

**Fix.** Only an update whose own value is queued raises that position. If the overtaken step had a ticket, a plain update just below it gets 409 `stale_ticket`:
saving it would let it follow an acknowledged update that was begun later, and dropping it would keep an older value.

**Test.** `an_overtaken_step_makes_no_update_give_way_to_an_older_value`.

**Cost.** That refusal, which needs a stamped and a plain writer at one node.
