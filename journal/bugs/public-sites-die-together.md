# Public sites that died together were waited for one by one

**Found by** two model testers, with real nodes ([the first reports](dead-public-sites-asked-first.md)). It is [fixed where processors have room](#the-third-attempt), and **still open where they are full**.

**How it showed.** Of 40 sites, 14 were public, and 13 of those were killed under load. Updates under way failed, and service returned after 6 or 7 s.
The simulator shows it if all round trips take 40 ms and the load begins before the deaths. Counts of messages by kind, for each quarter of a second, then showed two causes.

**Causes.**

- A member took its rank as a cutter once, when the round began. Public members all come before hidden ones, so the 13 dead were one run of the order. A round that began just before polls
  missed them (2.5 s and a few trips) waited out every one: in one trace it began at 2.5 s, and had its first cut at 5.2.
- A hidden member that missed its relay turned to the next, which was dead too. It found the live one only as further ways were lost in turn.

**Fix.** In a fleet with hidden members, a cutter counts the turns afresh when some before it are missed, and takes the earlier of its two times (`Cutter::move_up`).
While a relay in use has been silent for half of its patience, up to 16 public members are probed, and silent ones come later as relays (`Ways::look_ahead`).

| The longest operation, in 12 seeds | Median | Worst | Seeds over 5 s |
|---|---|---|---|
| Before | 5.0 s | 6.1 s | 7 |
| With the cutters' fix alone | 4.6 s | 4.9 s | 0 |
| With both | 4.0 s | 4.3 s | 0 |

Among 16 sites with 5% loss, the median of 24 seeds fell from 3.4 to 3.2 s. Among 7 with 8% loss it stayed at 2.5 s, and the worst of 120 seeds rose from 4.3 to 4.5. The report about seven sites did not repeat, with or without the fix.

**Tests.** Both in `crates/sim/tests/nat/deaths.rs` fail without the fix. A first form of the second counted turns to further dead relays. There were still 15, so it now times the turn to the live one: 1.9 s, against 2.6.

**Cost.** A few more probes while a relay is silent, and rival cuts in the round that meets the deaths. Cutters in a fleet with no hidden member are unchanged.

**Still open.** Real nodes, on a shared machine, show no clear gain in so few runs. These are the updates that failed in each run, from the kill on:

| Sites | Before | After |
|---|---|---|
| 25 | 0, 7, 0 | 0, 0, 1 |
| 40 | 22, 6, 26 | 10, 6, 12, 21 |
| 40, with the processors overfull | The set-up failed | 18, 43 |

With the fix and processors to spare, steady service among 40 returned after 5 to 6 s, and no update that began after 5 s failed. The simulator's connections take no time, while real values must wait
for new ones to the last relay. That may be the rest, and was not traced. `dead_public_sites_stall_updates` judges only what begins after 5 s, and failed only with overfull processors.

## Has it regressed since 0.3.0?

The test's set-up had failed on a loaded machine, and later builds had seemed to do worse than 0.3.0. Run in turn at a load average of 80 to 1,400, both e0be7b11 and 0.3.0 failed the set-up four times of four.
Twice the new build's fleet was not even ready in 40 s, which 0.3.0's always was. One process delays every packet of the test, and it starves with the rest, so those runs compare nothing.

`scripts/bench/behind-nat` times the same fleet. These are three runs each, in turn, on a quiet 32-core machine, built without LTO. Times are in milliseconds, at the sites that survive.

| | af3074b8 | 0.3.0 |
|---|---|---|
| The load's first 3 s: longest update | 1,647, 1,175, 941 | 866, 922, 1,163 |
| Steady: update p50 | 350, 324, 322 | 381, 442, 416 |
| Steady: update p99 | 618, 580, 629 | 805, 490, 850 |
| Steady: scan p99 | 236, 198, 204 | 220, 253, 253 |
| 13 public sites die: longest scan | 3,782, 3,419, 3,642 | 3,693, 4,300, 3,509 |
| 13 public sites die: updates that time out at 5 s, of at most 27 under way | 7, 3, 2 | 0, 0, 1 |
| From 5 s later: calls that fail | 0, 0, 0 | 0, 0, 0 |
| From 5 s later: update p99 | 916, 740, 646 | 707, 834, 983 |
| Processor seconds of the whole run | 133, 136, 134 | 119, 122, 117 |

So steady service has not regressed while the public sites run. Two things have, a little: the updates that meet the deaths now just miss the timeout that they used to just make, and the run takes 13% more processor time. Neither was traced.

When the shared machine fell quiet, the test itself passed three times of three with each of e60e089e's code and 0.3.0, in turn. In the 16 s that it judges, they finished 463, 469 and 272 updates against 583, 551 and 508,
and the longest took 1.4, 1.5 and 4.7 s against 0.9, 1.2 and 1.1. So a fleet with one public site left is slower than it was.
I suspected e60e089e's longer waits, wrongly: run side by side with e0be7b11, it finished 537 updates against 509. In a second pair, under load, both failed, with 3 timeouts against 29.

## The third attempt

**Causes.** The simulated router heard of a silent relay at once. A real one hears only after datagrams have gone unanswered for a second, and only then looked at the other relays. And the core waited out its own 2.5 s for members that the router had already lost.

**Fix.** The router looks ahead as soon as the ways through a relay fall silent. It tells the core of each public member that it has lost. In a fleet with hidden members, a public one whose link is down counts as absent after half of the usual silence.

| The longest update | Simulated, mean of 8 seeds | `scripts/bench/behind-nat`, three runs each on a quiet 32-core machine |
|---|---|---|
| Before | 3.5 s | 4.9, 4.8 and 4.8 s |
| Looking ahead sooner, alone | 3.4 s | |
| Telling the core, alone | 3.1 s | |
| Both | 3.0 s | 2.9, 3.5 and 3.3 s |

The longest real scan fell from 3.6–4.0 s to 2.6–2.7. No call failed in any of the six runs. 0.3.0 was not run again.

**Tests.** `relays_that_fall_silent_together_are_missed_well_within_the_timeout`. `dead_public_sites_stall_updates` now judges the calls that meet the deaths too. It stays an expected failure, since a full machine still stalls.

**Cost.** The runs took 7% more processor time. Their median update before the deaths took 450, 500 and 317 ms, against 284, 276 and 329. Three runs cannot show whether the fix causes that. Service with one public site left is as it was.

Two later runs of that test, at a load average of over 300 on 32 cores, never had all sites ready. So they show nothing.

**A failed attempt.** When four public members were silent together, the router gave them all up after half of its patience. In `relays_that_fall_silent_together_are_missed_well_within_the_timeout`,
the mean longest wait fell only from 2.91 to 2.79 s. That would not save a full machine's calls, so it was not kept.
