# Homes: laggards, large changes, crowds and restarts

**Problem.** [100,000 homes ran](homes.md), but four failures were untraced: voters fell behind, large changes failed a sixth of the sites' calls, some calls timed out among liars, and the homes did not return after a restart.
We found a cause for each on a small fleet, and `crates/sim/tests/homes.rs` has a test that fails without each cure. **Beside 600 sites the fleet is still not served, and the last run was worse than the one before.**

Pairs are scan / acknowledgment, in ms.

## A view as a difference

A voter that missed a round fetched 8 MB, and then made a copy of every value. Its supplier kept only one older snapshot, since it counted each as 14 MB though they share nearly all of that. So values were gone when they were asked for, and the voter fetched another view.

| Option | Outcome |
|---|---|
| The cells whose seqs are above the asker's round | Not built. A home signs in the last round that it has seen, which may be a minute old |
| The supplier logs which cells changed in each round | Not built. It needs no request, but is empty after a restart, just when all are behind |
| Hashes of ranges | Not built. A second's changes touch over half of the ranges of 26 slots |
| **The asker sends the sum of each slot's seqs** | **Chosen.** Seqs only rise, so it is exact, and no one keeps anything. As planes of bytes it packs to under 150 KB for 100,000 slots |

Among 30,000 slots, a voter that was off for 3 s now exchanges under 100 KB, where one view has 1.2 MB. A snapshot that rests on a forgotten vote fits no difference, so four misfits bring a whole view. Up to 2,048 slots nothing has changed.

## Large changes

Each voter got the megabyte with two bids and the decision, and again from every peer that had moved on and heard from it. The last two come while the rounds stand still.

These are three changes of 960 KB among 40 simulated voters on 80 Mbit/s.

| Build | The three took | The slowest update |
|---|---|---|
| Notes carry a stub, and a voter fetches the change once | 5.4 s | 2,972 |
| Also, it is supplied at half of the waves' rate, and is not chosen until all who are there have it, or for 8 s | 14.4 s | 544 |

With stubs alone a quorum moved on while the rest still fetched. Our first stubs also went to voters of wire version 8, which a test of long histories noticed.

Followers get a change only once it is in force, from both of their voters, and then a whole first view. To send it ahead would block the same link for as long. So in a fleet of over 32 sites the commands now make changes of 256 KiB, and pause after each.

| Beside the 600 | Changes | Time | Failed calls | A voter's peak MiB |
|---|---|---|---|---|
| Before | 1 MiB, one after another | 33 s | 107,270, a sixth | Not taken |
| Now | 37 of 256 KiB | 290 s | 172,505, or 3.9% | 207 |

So fewer calls fail in each second, and more in all. Voters' failures fell from 11,076 to 3,748. Thin links have 55% of the rest, and we did not trace those on fibre, some of which were connections that a follower reset.
In the last third, most changes stopped all updates for 0.5 to 1.5 s. That grows with the slots, and `roster.toml` is still written whole before the first vote. Next would be a follower that keeps its view across rosters, and takes a change from one voter.

## Liars

A first update takes four errands after its poll. A gateway that delays each answer by 1.5 s won all four, since each was raced anew against the same silent spares. The simulator showed 6 of 12 fleets with an update of over 5 s, among 400 homes and 4 liars of 13.

| Build | The slowest first update, in the six worst fleets |
|---|---|
| Before | 5.2 to 8.3 s |
| An errand goes on with the last one's race, if its winner was late | 3.9 to 7.3 |
| Also from the take on, and it dials one more at once | 2.7 to 4.1 |

The run of 10,000 real homes among liars was not repeated, so its limit stays listed.
The race costs up to three more handshakes and three copies of an entry for each home, just when a whole fleet is slow. See [below](#beside-the-600).

## A crowd's polls

A poll that has waited for 5 s dates no view. Yet it stayed in three gateways' lines after its call had given up. Now a fresh one takes its place if a call waits, and otherwise the home comes back within a minute.
At first a home that had reached no gateway rested too, which a test of its dialling noticed. The runs below had that fault.

The model has the full fleet's 826 homes and 50 polls a second for each gateway: 13 real voters with a lowered budget, and 10,700 homes.

**Question for another machine.** The model collapsed on ours with and without the change, but each thread there waited a second in every second for a core. Does the change cure it on 16 idle cores?

| Homes' failed scans in a second, of about 175, after an outage of 20 s | 5 s later | 11 s | 17 s |
|---|---|---|---|
| Before | 112 | 45 | 2 |
| Now | 6 | 0 | 1 |

So the old polls delayed a return, but **our guess that they prevented it was wrong.**

A gateway of 450 homes took 20 to 45 ms a second in a debug build, and was allowed 50 up to 1,024. So it now has that much for each 256. We did not measure that change alone.

## Beside the 600

**Question.** Do the homes now return after a restart on real links, and can they be admitted with no failed call?

[Performance](../docs/performance.md#homes) has the table. The homes' load had 25 s of warm-up, 30 calm seconds, a region hung for 20, and 15 s later all voters killed for 3.

Acknowledgments took 2 to 4 s from the start, and did not recover. A voter took 0.72 of a core, on two that it shared with three followers, their load and the tunnels: 0.21 for its gateway, 0.20 for its connections and 0.18 for its rounds. The gateway's old cap was 0.05 to 0.15, besides handshakes.
Sites' scans took 130 ms while half of the homes' timed out, so those waited at the gateways. **We do not know why this was worse than the earlier run.** These all differed:

- The calm seconds lay within the first minute, in which each home takes its slot. But the earlier run failed only 4,547 of the homes' calls in that minute, and its rounds stayed quick.
- The machines were slower. With no homes, an acknowledgment took 265 at the median, where it had taken 222.
- Two of our changes add work when rounds are slow: the race that a first update carries on, and the gateway's larger share. Neither was tried on full processors before this run. [A later comparison](#the-two-suspects) showed no effect of either.

The fleet has no way to shed homes' load. A late round makes each home ask three gateways, which takes the processor from the rounds. A gateway that can say "busy" is still the thing to try.

### The two suspects

`taskset -c CORES scripts/bench/homes PROGRAM 13 12000 --warmup 15 --duration 20 --allow-failures` ran on an otherwise idle machine, six fleets at a time on cores of their own, with the old and the new code in turn. The builds had no link-time optimization.
The homes share those four cores with the voters, so this is a heavy overload.

| Build | Runs | Homes' failed scans | Their failed updates | Voters' acknowledgment p99 |
|---|---|---|---|---|
| 5edd57a4, before these changes | 9 | 47 to 72% | 75 to 100% | 657 to 1,298 |
| With them | 3 | 47 to 52% | 93 to 96% | 834 to 926 |
| Without the larger share | 3 | 44 to 62% | 82 to 100% | 853 to 1,558 |
| Without that and the race | 3 | 47 to 60% | 89 to 96% | 1,031 to 1,338 |

On two cores, over 98% of the homes' calls failed with every build. No voter's call failed in any run, and every history passed.
So the old code collapses on full processors too, and both changes stay. A milder overload could still tell the builds apart, and was not run.

### The restart

After 100 s most voters were still catching up, and no update had been saved. Then 40 were restarted as liars, as planned, so the run says nothing of later times. The fleet was serving when we looked, two minutes after the homes' load had ended.

Most voters showed a round that was 500 behind. That is the last snapshot that they had stored whole, and it stands in while they rebuild from shards. So they fetched nearly all 100,000 values from the few who had finished, one of which sent 80 MB in the first minute.
In a profile, the top of both busy threads fitted the search for lacking values, which went over all of them in each turn. Both are mended:

| Was | Now |
|---|---|
| It fetched values that it had just read from its own log | It takes them from there. A simulated voter fetched 211 KB of those, and now none |
| Each turn looked for every lacking value | For the next 3,072. No test shows that |

**Neither has run beside the 600.** A restarted voter also derives 100,000 keys, which was a fifth of that profile, and each batch that it decodes passes over all slots.

### The checks

The calm run, the admission and the run with liars were checked with all sites. Of the longest run, the homes were checked together, and one region's sites apart from them. Failed calls were excused.

The run with liars had new processes for the same homes, and the checker reported 9,110 values that no one had been given. But 9,537 homes had not had their first scan when it began, so the values that they inherited were not on record.
Every value that was not of this run had been signed by round 514, as the run before ended, and this one's first view was of round 919. No other promise was reported.

## The aims

| Aim | Outcome |
|---|---|
| No call fails, the 600 within 1.5 times calm, and homes at 500 / 2,000 | **Missed** beside the 600 |
| All homes back two minutes after an outage | **Missed** beside the 600 |
| Admitting all in 10 minutes | Met, in 290 s |
| It holds no update up for over 1 s | **Missed.** Met in the simulator, for voters |
| A voter in 256 MiB | Met through the admission. **Missed** under load, at 318 in the median and 477 at most. Idle slots' places in the pool are now freed, which is 30 MB by arithmetic. We took no profile |
| A voter writes 70 GB a day | Not measured again, since the rounds were slow |
| A home in 48 MiB | **Missed,** and not attempted again. It still holds each key three times |
| A total within 20 ms of a scan | Met at the median, at 15. The p99s were 43 apart |

Followers still cannot be gateways, and a small change of a pool still repeats all its ratings.
