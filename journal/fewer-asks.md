# A slow fleet gets fewer asks

**Problem.** Beside 600 sites, [47% of the calls of 100,000 homes failed](homes-at-the-limit.md#beside-the-600), and they did not return from a restart. A late home repeated its ask on every link, dialled more voters and closed links that worked.
In the simulator, homes that scanned at four times the gateways' budget made 7 asks and 1.6 dials for each call, and half of the budget served nobody.

## The design

| Part | Rule |
|---|---|
| A home | A late errand goes to one more gateway. It is repeated only after an answer that fell short, or on one link that has been silent for 2 s, which may be dead or of 0.5.0 |
| "Busy" | An empty `Tags` with the number 0. A home of 0.5.0 takes it for a sign of life, and so keeps the link. It needs no new version |
| Believing it | Two busy gateways hold the race for 2.2 s, and three for 3.7. One is enough after an outage, or when no call waits |
| The line of polls | The newest first, among guests that have had no turn for 5 s. The rest take turns, so flooders gain nothing by always being new |
| The door | To close a connection before its handshake is the gateway's pushback. A crowd then waits four times as long after each dial, up to twice the time to seat it. A dial that has hung up costs no turn |
| The processor | A strained voter gives guests a share that follows the roster and not the connections, handshakes included. Handshakes slow down while the thread has no core |
| The accept queue | A turn clears up to 256 guests away, who no longer count among its 16 strangers |

## What lost

| Attempt | Outcome |
|---|---|
| Hold only once, after two busy gateways | 922 dials after an outage, where there had been 1,073 and 560 are allowed. Homes went on to swap their three links |
| Also hold after three, and ration those swaps | 676. Believing one gateway after an outage, and counting from its word, brought it under 560 |
| In a large crowd, count every answered link as busy, for the sake of gateways of 0.5.0 | 7 of 400 first updates timed out among four dawdlers of 13, where none had. Now that holds only after an outage |
| Count every turn against its guest | 2,119 of 3,600 guests were never served in time, since the poll that followed a stale one went to the back. A turn that came over 2.5 s late no longer counts |
| End a stale poll with no mark of its race | The home closed its spare links and dialled them again, 1.1 times a call at twice the budget |
| Mark it as a late job | The home then asked for further hubs, and three in four polls shared no packet |
| All of that, but no pushback at the door | On full processors, 10,700 homes dialled 7,000 to 10,000 times a second. See the last table |

Not built: to believe one gateway always, since a dawdler could then keep a home for good, and to drop polls after 5 s, since a home of 0.5.0 in a small fleet never sends another.

## Goodput against offered load

700 homes scan at seven simulated gateways, which have 35 polls a second together. The figures are for 40 s, as 0.5.0's guest and gateway / the new ones, before the last four attempts above were mended.

| Offered, in budgets | 0.5 | 0.9 | 1 | 1.5 | 2 | 4 |
|---|---|---|---|---|---|---|
| Scans served a second | 18 / 18 | 31 / 31 | 32 / 34 | 33 / 28 | 30 / 29 | 18 / 35 |
| Their median, in ms | 60 / 60 | 950 / 60 | 1,550 / 60 | 2,050 / 60 | 2,050 / 60 | 2,450 / 60 |
| Asks for each call | 1 / 1 | 2.4 / 1 | 5.6 / 1.3 | 10.5 / 3.7 | 10.8 / 3.5 | 7.2 / 2.5 |
| Dials for each call | 0 / 0 | 0.1 / 0 | 0.4 / 0.1 | 1.8 / 0.5 | 2 / 0.5 | 1.6 / 0.3 |
| Served, in a roster of 20,700 homes | 18 / 18 | 31 / 31 | 33 / 35 | 34 / 34 | 34 / 34 | 35 / 35 |

At 1.5 times the budget, a small crowd is served a seventh less than before. We did not trace that. A home there sends a stale poll again at once, though its call has given up.

These are real processes: 5,000 homes, and four voters on three idle cores, with 1,000 polls a second. Each is one run, before the pushback at the door. A home's overlapping scans share a poll, so goodput can pass the budget.

| Scans offered a second | 480 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|
| Served | 477 / 481 | 998 / 995 | 1,164 / 1,188 | 2,000 / 2,145 |
| Dials a second | 0 / 0 | 0 / 0 | 2,443 / 860 | 2,785 / 701 |

With updates that take 2.3 s in place of 0.2, simulated homes made 2.3 times the calm asks, and now make 1.6 times.

## Leaving a liar

400 simulated homes make their first call, and 4 of 13 gateways lie. This is the slowest call in ms, before / after. None timed out.

| Lie | Scan | Update |
|---|---|---|
| Late | 1,150 / 1,150 | 1,990 / 1,990 |
| Drops entries | | 3,740 / 3,740 |
| Says "busy", and nothing else | 1,150 / 3,870 | 1,990 / 4,800 |

The median and the 90th percentile did not move. A home whose first four gateways all say "busy" is likely to lose a first update, and one with five waits 30 s for each further try.

## A restart

Seven voters with 5,600 homes were down for 3 s, on idle cores. The homes were well 5 s later with the old code on both sides, after 4 with only the homes new, after 1 with only the gateways new, and after 0 and 1 with both.
Each is one run. The old code was not overloaded there, so this shows little more than that the mixed fleets work.
40 homes also came through a pause and a restart with the released 0.5.0 on either side.

The last model has 13 voters with the main job's rates, and 10,700 homes on other cores. A tenth of those write every 5 s. All voters are down from second 35 to 38. Each row is one run, and every history passed.

| Voters' cores | Build | Homes' failed scans / updates in seconds 15 to 30 | 40 to 50 | 50 to 60 | 60 to 70 | Dials a second, 50 to 60 | Voters' failed updates, 40 to 50 |
|---|---|---|---|---|---|---|---|
| 2 | Before | 0 / 0% | 98 / 99% | 87 / 90% | 21 / 29% | 11,507 | 88% |
| 2 | No pushback at the door | 0 / 0% | 95 / 94% | 25 / 34% | 0 / 0% | 6,638 | 12% |
| 2 | Now | 0 / 0% | 94 / 92% | 18 / 19% | 0 / 1% | 1,713 | 26% |
| 1 | Before | 100 / 100% | 100 / 100% | 100 / 100% | 100 / 100% | 9,847 | 85% |
| 1 | No pushback at the door | 99 / 100% | 100 / 100% | 100 / 100% | 99 / 100% | 10,088 | 30% |
| 1 | Now | 0 / 44% | 100 / 100% | 100 / 100% | 71 / 78% | 1,685 | 35% |

The newer builds also have the read path's repeats, and the rows for today's ran on another machine, with other changes to the node. The cures were not measured one by one beyond these tables.
On one core the homes had not returned 30 s after the restart. The gateways took 0.4 of it, and we took no profile.
