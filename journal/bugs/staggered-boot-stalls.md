# Nodes that started early took the wait for their peers' speed

**Found by** a model tester. Five of 16 nodes came back from a blackout 7 s before the rest. Much later, with f nodes paused, updates timed out.

**Cause.** `Backlog` timed a peer from the first request that it had not answered, also while it was down, and kept the figure until that peer answered again. A node waited that long before it asked for a value.

**Fix.** A request to a peer that polls find absent is not timed. The figure [lapses](slow-rounds-stretch-later-waits.md) after 4 s, or its own length, unless an answer takes at least half as long.

**Test.** `nodes_that_start_early_do_not_take_the_rest_for_slow`: up to 18 s without the fix. In the tester's script the longest of 66 updates took 0.31 s.

**A bug of the first fix.** On full links, answers are too rare to bear the figure out, since a node waits that long before it asks. It lapsed, requests filled the links further, and updates
that had taken 20 s among 16 simulated members never finished. Switching each part of the change off in turn showed that this lapse did most of the harm, and the owner's the rest. Neither lapses now while
values arrive over a second after their wave began (`sixteen_members_on_full_links_finish_their_updates`). The median and the longest update, in seconds, with three seeds each:

| Members, link, value | Before | First fix | Now |
|---|---|---|---|
| 16, 1 Mbit/s, 4 KB | 5/23, 6/21, 6/23 | 25/75, 28/61, 31/51 | 5/19, 5/25, 6/36 |
| 16, 2 Mbit/s, 16 KB | 10/19, 9/21, 9/24 | 31/never, 35/61, 36/never | 10/21, 9/30, 9/33 |
| 25, 4 Mbit/s, 16 KB | 13/26, 7/18, 7/19 | 25/42, 27/43, 29/never | 12/26, 7/27, 9/19 |

**Cost.** On full links the longest updates take up to half as long again, as the table shows. After a quiet spell on a full link, a node asks too early until more than f peers have answered again.
