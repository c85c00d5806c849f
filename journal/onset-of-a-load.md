# The onset of a load on a large, crowded fleet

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

**Real nodes still fail.** These are runs of `scripts/bench/crowded PROGRAM 600`, two of each build, in turn. The figures are the updates that failed.
The host held the machine's cores back for 11 and 56 s in the first build's runs, and for 24 and 4 s in the second's, so they compare only roughly.

| Build | The first light load | The full rates | The light load after them |
|---|---|---|---|
| Before (0eb4d1e4) | 99.8%, 99.3% | Not run, 53% | Not run, all |
| After (f272c6de) | 79%, 83% | 1.7%, none | 67%, 79% |

Both did worse after the full rates than the run at the top of this page, and we have not found out why. After a blackout, f272c6de had all 600 ready in 41 s, and 320 on 8 cores in 38 s.

**What is left.** The first crowd's cut still goes with nobody awaited. At 2,000 a node sent about 1,200 messages a second during the onset, of which about half belonged to polls, and many members told all others twice that they were slow.
A profile of the core among 1,000 simulated members showed no sweep over all peers that took over 2%.
