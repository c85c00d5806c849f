# An idle pool's past pushed another pool's open periods out

**Found by** a model tester. A light site dropped 36 of tomorrow's 96 periods.

**Cause.** Room was taken from the largest book.

**Fix.** A book goes first if all its periods lie below those of the granted pool, by at most a tenth. Pools that number their periods differently still share the room evenly.

**Tests.** `an_idle_pools_past_leaves_before_another_pools_open_periods`.

**Cost.** A pool whose open periods all lie just below another's loses them first.
