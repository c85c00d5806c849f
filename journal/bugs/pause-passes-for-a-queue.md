# After a pause, small updates timed out at owners that had written large ones

**Found by** a model tester, on 13 and 19 real nodes, in 7 of 14 spells and in none of 11 on 0.2.0. The fix for [large values](large-values-fill-links.md) caused it.

**How it showed.** The nodes wrote 64 KiB, were paused for 4 s, and then wrote 100 bytes. With every node up, updates that began 6 to 11 s later got 504.

**Cause.** A pause between a pilot's echo and its tracer's passed for a queue of 4 s, from one sample. A queue fades only as tracers return, and an owner of small values sent none. So its entries went 8 s apart for 16 s.

**Fix.** A tracer that spans the node's own pause is dropped, and tracers go on while any queue is believed. The tester wrote it, and saw no stall in 22 spells.

**Test.** `nor_is_a_pause_that_falls_between_a_pilot_and_its_tracer`: three updates took 9 s without it. A first version paused all nodes, and passed without the fix, since the tracer lapsed before its echo came.

**Cost.** Tracers for a few more seconds after the values turn small.
