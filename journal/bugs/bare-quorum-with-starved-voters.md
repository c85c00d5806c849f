# A bare quorum with starved voters stalled

**Mostly fixed.** On the fleet, 199 of 600 nodes of 1d4a5fe were killed under load. That leaves one voter to spare, so every round needed two machines that were starved of processor time.
No update finished anywhere for 4.5 s, and 16% timed out. No answer was wrong. That run had no trace, so what follows is of runs in which voters were starved on purpose.

**It does not seem to be a regression.** Of 40 processes on one busy machine we killed 13, and stopped three more for 300 ms of each 400. In one run each, 0.3.0 and two later builds had acknowledgment p99s of 3.8, 3.9 and 4.2 s at the other sites.

## Causes

We traced every cut, share and wait, on those processes, in the simulator and on the fleet.

1. **A starved voter held its shares back for seconds.** Waits follow how late a node's own timers are, so its step was 2 to 4 s while the rest had 0.1 to 0.4. The quick stand-ins made a rival cut each step.
   Starved voters began with different ones, and then paced their further vouches by their own steps. On the fleet, five of the six sent no new vouch for about 3 s. Long waits are right for work that a node adds, and wrong for a share that all the rest wait for.
2. **Every stand-in became a collector, and began its reminders afresh.** One waking voter read a hundred repeats of a cut.
3. **A voter that had fallen behind checked every queued certificate,** since each was news in its turn. That kept it from catching up, and so from serving its own clients.
4. **A voter that had left the rounds for its processor took 3 s to come back.** It was called after 1.5 s, and then waited for a poll that no quorum could answer without it.

| Fix (e86039d) | Measure, in the simulator | Without | With |
|---|---|---|---|
| Once a collector has asked for its shares, a node's own lateness holds none back (`Pace::held_back`) | Longest update in 8 seeds: 40 voters, 13 dead, 3 run 40 ms of each 400 | 3.0 to 6.8 s | 1.6 to 3.0 s |
| | The same, with 100 ms of each second | 6.5 to 13 s, or never | 3.9 to 5.7 s |
| Reminders are a quarter of the round's age apart, up to 500 ms, or further | Reminders while a round waits 3 s | About 640 | About 230 |
| A turn checks the highest of the far certificates first | Pairings after a pause of 60 rounds | 64 | Under 30 |
| It is called sooner if polls fail too, and then comes back at once | Time until it is back | 2.55 s | 1.5 s |

The first two rows compare all four fixes with none. In a draft, the first fix alone gave the first row's gain, and the other three without it gave none.

| Fleet: 199 killed, and 6 stopped for 300 ms of each 400. One run each | Updates that failed | Acknowledgment p50 / p99 at the other sites, ms | Longest time with no update |
|---|---|---|---|
| Before | 19.5% | 3,240 / failed | 6.4 s |
| A draft, which also repeated cuts (below) | None | 1,594 / 2,902 | 1.6 s |
| These fixes, on machines that lost more time to other tenants | **0.4%** (12% at the stopped sites) | 2,760 / 4,510 | 3.1 s |

## What is left

- **A round takes two to five of the slow voters' turns,** and an update two or three rounds, so the timeout is near. The 40 processes, on a machine with a load average over 130, showed no gain.
  In turn, the old release build failed 0, 0 and 3% of updates, and a development build with the fixes 6, 0 and 0%. Two such fleets at once failed 0 to 11%, in six runs. In the two longest rounds, of 3.1 and 2.6 s, further vouches were no longer held back, but a first one took up to 1.5 s.
  We suspect the wait before a fetch, which still follows the voter's own lateness (336 ms) and so costs it a turn. Leaving that out [did not help](../onset-of-a-load.md#attempts-on-starved-and-crowded-machines-which-failed) starved machines in a whole fleet.
- **A machine that polls and clients alone fill** gives its rounds no time at all, and a quorum that needs it stops. `measure --fleet -n 62 --starved 10,50 --starved-by 6`, with 20 killed, finishes no update. With 122 voters and a factor of 4, updates stopped for up to 8 s in a draft.
- On those last fleet machines, 199 members that ran a tenth of the time gave p99s of 882 / 3,160 ms, with no failure. An earlier build had 150 / 1,345 on better machines. Three simulated seeds of 200 show no difference from these fixes.

## What failed

- **The wait before a second vote** was our first suspect. A bound on it (5673b2e) changed nothing, and the traced rounds waited for their seals.
- **A spread of speeds** (`--work-spread 12`) did not show the stall in the simulator. `--starved` and `--part-time` do.
- **Stand-ins that repeat the cut which they have vouched for** (e4127fa) make few rivals. With 122 voters and two machines 3.5 times as slow, the update p99 of six seeds was 3.0 to 5.9 s, against 2.9 to 8.6 without it.
  But a repeated cut never counted as jammed, and with the largest values an update then took 6.9 s after links had healed. With the old rule for jams, a waiting round had three different cuts in place of four. It may be worth another try.
- **Never holding a share back for one's own lateness,** asked or not, seemed to let part-time members seal leftover cuts: 5 of 16 seeds had a slow p99, against none. Forty seeds later showed that the old code has that in one of eight, so it may have been chance.

**Tests.** `a_bare_quorum_goes_at_the_pace_of_voters_that_run_a_tenth_of_the_time`, and the three in `crates/sim/tests/cases/starved.rs`.
