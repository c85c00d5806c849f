# A standby that has saved nothing stops the holder

**Found by** a model tester, when [takes were tried](../takes-under-test.md#what-showed).

**How it showed.** A standby signed a take while it was cut off. When it started again later, the process that held the slot stopped, though the standby got no call.

**Cause.** A take that never landed still outranks the holder's.

**Fix.** None: this is open. The take may yet land and stop the holder, so if the standby gave way, both could stop.

**Test.** `standby_that_saved_nothing_stops_holder`.
