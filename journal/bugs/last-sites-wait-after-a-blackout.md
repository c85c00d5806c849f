# The last sites' updates timed out after a blackout

**Found by** [runs of the fleet](../blackouts.md), and then the simulator, with 40 voters on slow processors.

**How it showed.** The longest update missed the 5 s timeout in 25 of 48 seeds, and took up to 9.3 s.

**Cause.** The last nodes to rebuild find the rounds running, so they do not muster, and sign nothing until R11 has ended four rounds later. That is the safe way, and stays.
But those rounds were slow. Polls began again as soon as a node had its floor, and filled the processors. A node that had rebuilt also asked all the others again and again, since only large fleets held back.

**Fix.** From its rebuild until it has settled, a fleet of over 12 is paced like a large one, in its polls, waits and inquiries. A node that has fetched shards, and whose processor is full, does not poll until R11 has ended.

| Changes | Seeds over 5 s | Longest |
|---|---|---|
| None | 25 of 48 | 9.3 s |
| Inquiries as in a large fleet | 13 of 24 | 7.8 s |
| That, and no polls until R11 ends | 1 of 36 | 5.4 s |
| The first, and the pace of a large fleet | 4 of 36 | 5.9 s |
| The first, and that pace only until R11 ends | 8 of 24 | 5.8 s |
| All three (**kept**) | 0 of 48 | 4.98 s |

**Test.** `polls_leave_slow_processors_to_the_shards_after_a_blackout` runs 12 seeds, of which five were late before. None may be.

**More margin.** Later changes made one of those seeds take 5.1 s. A node whose processor is full now asks for a sixteenth more shards than it needs, and not a quarter. The mean of the 12 fell from 4.3 to 4.0 s, and the longest to 4.8.
Repeating inquiries half as often during the rebuild gave 4.4 and 5.1, and was not kept.

**Cost.** On such machines the first scans come up to 1.5 s later, and the median update a little later too.

**Left.** Nothing was run among 600, where only the hold on polls is new. Slower machines still miss the timeout.

**One later run among 600** was `measure --fleet --telemetry --blackout --updates 2 --scans 1 --warm-up 2s --span 10s`. All voted at the first start after 2.85 s. After the blackout the longest scan took 4.3 s, and the longest update 5.04.
That build also had [two rations](overload-outlasts-its-load.md#two-rations-for-a-full-node).
