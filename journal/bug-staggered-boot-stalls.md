# Nodes that started early took the wait for their peers' speed

**Found by** a model tester. Five of 16 nodes came back from a blackout 7 s before the rest. Much later, with f nodes paused, updates timed out.

**Cause.** `Backlog` timed a peer from the first request that it had not answered, also while it was down, and kept the figure until that peer answered again. A node waited that long before it asked for a value.

**Fix.** A request to a peer that polls find absent is not timed. The figure [lapses](bug-slow-rounds-stretch-later-waits.md) after 4 s, or its own length, unless an answer takes at least half as long.

**Test.** `nodes_that_start_early_do_not_take_the_rest_for_slow`: up to 18 s without the fix. In the tester's script the longest of 66 updates took 0.31 s.

**Cost.** After a quiet spell on a full link, a node asks too early until more than f peers have answered again.
