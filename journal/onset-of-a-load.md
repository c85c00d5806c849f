# The onset of a load on a large, crowded fleet

The first attempt, below, helped only in the simulator. [The second](#the-second-attempt) found the main cause, and is what stands.

**Problem.** 2,000 voters on the fleet's machines, and 600 on one machine, failed operations for 15 s or more after a load began, and then recovered under the same load.
`scripts/bench/crowded PROGRAM 600` on 32 cores showed it most plainly. This is one run of b2e74749's first form, before the beat came from the cut:

| Step | Result |
|---|---|
| 15 s of 2 updates and 1 scan a second, straight after the first start | 90% of updates and 1% of scans failed |
| 10 s of the full rates, with a timeout of 30 s | None failed. The longest update took 21 s |
| The light load again, from 5 s after the last of those had ended | None failed. Scan / acknowledgment p99 was 254 / 2,253 ms |
| A blackout under the light load | All were ready after 39 s. 0.3.0 took 79 on the same machine |

**Cause.** The simulator shows the same with 200 members, 25 to a core: updates take up to 8 s at first, and under 2 s after ten. Its trace of cuts showed why.
Waits follow the fourth shortest of the last nine rounds, and those were the empty rounds of the start. So for six rounds, cutters cut early and stand-ins stepped in. Owners that missed a cut signed again,
which made over twice as many bundles as in the steady state, and that kept the processors full.

## Options

`measure -n 200 --regions 1 --round-trip-near 200us --work 2 --nodes-a-machine 25 --cores 1 --poll-block 25 --poll-gap 36ms --start-speedup 8 --settle 2s --updates 2 --scans 1 --warm-up 0s --span 12s`.
The figures are update p99 in seconds, one for each seed from 0.

| | Seeds | With 30 to a core |
|---|---|---|
| Before | 6.5, 6.7, 4.5, 7.2, 7.0 | Over 1% never finished |
| While a node's own timers are late, its waits follow the newest round | 5.1, 4.1, 3.2, 3.8, 2.9 | 5.0 |
| That lateness fades by an eighth at each prompt timer, and not by half | 5.8, 5.8 | |
| **Both, kept** | 3.5, 4.1, 2.4, 3.2, 2.7 | 3.8 |
| Waves are spaced by that lateness | 7.6, 6.1 | |
| All three | 3.6, 4.3 | |

We had expected the spacing of waves to matter most, and it gained nothing. On simulated machines like the fleet's, with 200 members, update p99 was 699 ms before and 681 after.

**Cost.** At a node whose processor is full, one round that liars or a fault have stretched now lengthens the waits of the next. They also take a few seconds longer to shrink.
So fleets of up to 100, where an early cut costs little, are unchanged.

**Test.** `a_large_crowded_fleet_meets_the_timeout_when_its_load_begins`.

**Real nodes still failed.** These are runs of `scripts/bench/crowded PROGRAM 600`, two of each build, in turn. The figures are the updates that failed.
The host held the machine's cores back for 11 and 56 s in the first build's runs, and for 24 and 4 s in the second's, so they compare only roughly.

| Build | The first light load | The full rates | The light load after them |
|---|---|---|---|
| Before (0eb4d1e4) | 99.8%, 99.3% | Not run, 53% | Not run, all |
| After (f272c6de) | 79%, 83% | 1.7%, none | 67%, 79% |

Both did worse after the full rates than the run at the top of this page, and we have not found out why. After a blackout, f272c6de had all 600 ready in 41 s, and 320 on 8 cores in 38 s.

**What was left.** The first crowd's cut still goes with nobody awaited. At 2,000 a node sent about 1,200 messages a second during the onset, of which about half belonged to polls, and many members told all others twice that they were slow.
A profile of the core among 1,000 simulated members showed no sweep over all peers that took over 2%.

## The second attempt

This time we counted, on real nodes, each thread's processor time and the messages by kind, and logged every cut. These are single runs of the light load among 600 nodes on 32 cores,
where a node can have 53 ms of each second. Pairs are for the first and the second half of the 15 s.

| | ab9454db | The same, with polls gathered for 100 ms |
|---|---|---|
| Updates that failed | 98% | 0.1% |
| A node's poll messages a second, for one scan | 605, 424 | 158, 171 |
| Its read thread, ms a second | 24, 20 | 15, 15 |
| The time for which that waited for a core | 721, 545 | 132, 111 |
| Entries that missed their round | 99.6% | 15% |

**There were three causes.**

1. **Polls fed on themselves.** A question wakes a whole block, however few scans it serves. Late polls bring hedges, further hubs and censuses, and all of that goes before the rounds.
   The scanner held back only once its node was 300 ms overdue. A node that is some tens of milliseconds late for every turn never is.
2. **A wave that missed its cut made the next one miss.** The next cutter took it at once, while the owners were signing again. Cuts then held a few hundred entries, and often none of their own round.
   On full processors those rounds are no shorter, so each update only takes one more.
3. **The first waits under a load were those of empty rounds,** as the first attempt had found. But its sign, two late timers on end, came late or not at all, and a single hasty stand-in is enough to split a round.

**The changes,** all for fleets of over 100 voters:

| Change | How |
|---|---|
| Spacing | A node keeps the mean lateness of its timers. It leaves eight times the part beyond 7.5 ms between its polls, up to 400 ms, and asks no further hubs. The mean replaces the slow fading above |
| Surge | Entries that pile up show a load before any round under it is timed. A quorum is allowed 0.4 ms for each entry beyond twice what the timed rounds had |
| Beat | While either of those holds, or after a cut that was mostly of older entries, the cutter waits for the new wave. Owners that were left out are awaited, if they are most |
| Waits | A quorum is also allowed twice the spacing |

### Each by itself

The command under Options, with 30 to a core and a span of 8 s, on a draft with a switch for each change. The switches were not kept. Figures are milliseconds, for seeds 0 to 2.

| | Update p99 | Scan p50 |
|---|---|---|
| None | 3,594, 3,659, 3,523 | 22 to 24 |
| Spacing, surge and beat | 1,786, 1,941, 2,305 | 110 to 135 |
| Those without spacing | 2,784, 2,696, 3,222 | 22 to 24 |
| Those without surge | 2,145, 2,124, 2,363 | 112 to 140 |
| Those without beat | 1,863, 1,957, 2,272 | 109 to 136 |
| **All four, kept** | 1,747, 1,978, 2,237 | 113 to 135 |

Beat and waits show no gain here. Beat stays because real fleets were seen stuck in that mode, and we did not measure it alone on one. Waits stays for the pair of runs below, which is weak evidence.

| 600 real nodes, one run of the draft each. Scan / acknowledgment p99, in seconds | Without waits | With them |
|---|---|---|
| The first light load | 1.1 / 3.3 | 0.36 / 2.7 |
| The full rates | 25 / 30, and 30 updates failed | 8.2 / 15 |
| The light load after them | 0.42 / 2.3 | 0.41 / 1.9 |

Nothing else failed. At the full rates the load generator was itself starved, and ran 9.0 and 2.7 s late at p99.

**Cost.** On a crowded machine, the median scan takes five times as long. Among 160 simulated members on the fleet's machines (`measure --fleet -n 160`, one run each), scan / update p99 went as follows.

| | Before | After |
|---|---|---|
| Calm | 52 / 335 | 54 / 335 |
| Mixed liars, two seeds | 80 / 733, 76 / 587 | 88 / 721, 82 / 505 |
| A third run a tenth of the time | 192 / 1,057 | 142 / 652 |

**Wrong guesses.** We took the failure for a regression between b2e74749 and 0eb4d1e4, and never bisected it. That range does add censuses while a scanner is unsure who is late, which belongs to the first cause.
We also thought that the full rates did better than the light load, but they only have a longer timeout. Notices of slowness, pings and fetches came to under 20 messages a second.

### 2,000 voters

There [rounds ran back to back](fleet-runs-of-0.4.md), so a starved machine had no lull in which to catch up. Three defaults now grow past 600 voters. At 2,000, a hub's turn is 30 ms, a block has 125 voters, and full waves are 557 ms apart.
These are single runs on different sets of 250 machines. The second has all the changes above, which were not run apart at this size.

| | 289735c6 | e60e089e, before its rebase |
|---|---|---|
| Updates that failed | 13% | 0.2% |
| Scan / acknowledgment p50, ms | 234 / 2,433 | 73 / 679 |
| The same at p99 | Failed | 216 / 1,351 |
| Entries that missed their round | 73% | 2% |
| A node's messages a second | 1,207 | 585 |
| The share of time that hosts withheld from the machines | 14% | 7% |

All of the remaining failures were at one machine, from which half of the time was withheld. Its nodes stayed rounds behind. A second machine failed 181 operations in the warm-up.

### After a blackout

A node that is behind sends tracers, to see whether its link is full. After a blackout all are behind, and a tracer that waited for a processor passed for a queue and caused more.
Among 200 simulated members, 34 to a core, they were a third of all messages and had not stopped after 20 s. The supposed queues also held entries back.
Tracers are now allowed twice the spacing, and a very late node sends none for being behind. From 10 to 18 s after the restart, update p99 fell from 4.0 to 4.7 s to 2.5 to 2.8.

The first update came hardly sooner: 8.0 s against 8.2. In the same change, a pressed node stopped asking late members a second time while answers still come. That spared only 2% of the inquiries.

**Tests.** `polls_leave_a_large_crowded_fleet_time_for_its_rounds`, whose longest wait was 5.3 s before and is 2.5, and `tracers_stop_once_a_crowded_fleet_is_back_from_a_blackout`.
No test isolates the beat, or covers the longer turns and periods, since 2,000 simulated members take too long.

### The final code

Three runs of `scripts/bench/crowded PROGRAM 600` on 6fa80557, built without link-time optimisation, on one fresh machine. **The first failed,** and we do not know why. Pairs are scan / acknowledgment p99, in seconds.

| Run | The first light load | The full rates | The light load after them | All ready after a blackout |
|---|---|---|---|---|
| 1 | 1,309 of 27,178 operations failed | 2,101 of 150,882 failed | 0.62 / 2.1 | 37 s |
| 2 | 0.73 / 3.6 | 15 / 12 | 0.57 / 2.7 | 37 s |
| 3 | 0.53 / 2.8 | 14 / 12 | 0.62 / 2.1 | 38 s |

## Calls that failed with no fault

[Two runs of the fleet](fleet-runs-of-0.4.md) failed 31 and 804 calls as their loads began, first or only at a few machines. The simulator shows that pattern only when some machines are short of processor time.
The runs are `measure --fleet --warm-up 0s --timeout 5s`, one seed each. The other machines' voters failed no call.

| Further flags | At the starved machines |
|---|---|
| `--telemetry --start-speedup 8`, with 600 voters | There are none. No call fails, and the longest takes 1.0 s |
| `-n 120 --telemetry --starved 10,30 --starved-by 4` | Under 1% of updates fail |
| The same with `--starved-by 8` | Most calls fail |
| `-n 120 --light 1880 --starved 10,30 --starved-by 4` | Most calls fail |

In the last, the busiest driver waited for a core 97% of the time. That suggests the real runs' cause, and does not prove it.

**An attempt.** A voter with a full processor [answered fewer questions](bugs/overload-outlasts-its-load.md#two-rations-for-a-full-node). The second row then failed no call.
In the last, the median update took 3.5 s, but over a tenth still failed. It is kept.

## Attempts on starved and crowded machines, which failed

These ran in the simulator, with the flags of two expected failures. The commit "Try an earlier departure and fewer polls on full processors" has the three that helped. The figures are the longest update in seconds, from seed 0 on.

| Change | `updates_time_out_at_starved_machines` | `a_large_fleet_on_few_cores_fails_a_light_load` |
|---|---|---|
| None | 7.8, 9.5, 2.2, 7.1 | 7.1, 6.8, 7.7 |
| The wait before a fetch leaves out the node's own lateness | 9.9, 12.1, 2.2, 7.1 | 9.3, 9.6, 7.5 |
| That lateness stretches a wait half as far at most | 5.6, 11.6, 2.2, 9.0 | 7.8, 7.4, 7.5 |
| Polls are held back at a quarter of the usual strain | 6.7, 5.6, 1.9, 9.4 | 6.5, 6.0, 7.0 |
| A voter that is busy for over half of the time leaves the rounds after 1 s, not 2 | 5.6, 7.8, 2.3, 3.7 | |
| A large fleet's polls may be 1.6 s apart, not 0.4 | | 4.9, 7.3, 6.5 |
| That quarter, and whichever of the last two applies | 4.7, 6.3, 1.9, 3.0 | 5.7, 5.5, 5.7 |

None meets 5 s in every seed. The last row comes nearest, with seven seeds of eight in the first column. It was not run through the fault tests or on real nodes.
By its rule a voter that was only paused could leave too, and one long turn would delay a healthy node's scans.
