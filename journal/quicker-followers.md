# Quicker scans and acknowledgments at followers

**Decision.** Hubs gather guests' polls for half as long. The cutter checks followers' signatures while its cut travels, and a gateway passes on entries that are a little late.
The waves keep their pace, and the cutter its wait. A follower that is itself late blames no one.
Polling through both voters won in trials, landed, [made scans three times as slow](#a-gain-that-was-a-loss), and was taken out.

Pairs are scan / acknowledgment p99, in ms, on [the mixed fleet](followers-on-600-sites.md) with 121 voters and 479 followers. "Fibre" leaves out the tenth of the machines that lost most time to other tenants.

## The questions for the fleet

The [last runs](followers-on-600-sites.md) missed their aims, and had no log. The tails come from machines that other tenants pause, which one machine does not have, and a view's bytes need all 600 sites.

1. Which stage makes a scan's and an acknowledgment's p99, and which of a dozen switches shortens it?
2. What do 40 lying voters and 100 lying followers cost, with and without a cap on followers' values? What do random values cost?
3. With the switches that won, what are the ratios to 0.4.1, three times in turn? Do the cures for liars hold? What do 61 and 31 voters give, for the manual's table?

**Method.** Runs differ by more than most switches do. So a scratch build changed its switches every 4 s by the wall clock, within one run of 100 to 120 s, and logged each stage. Each setting had three to six turns. Most changed a switch for polls and one for waves together, which mostly show in different stages.
The commit "Log the stages of scans and rounds, with switches for trials on a fleet" has it. Those builds had thin LTO, and their histories were not checked, apart from the first.

## The roofline, and where the time goes

These are from before any change, at followers on fibre. The median machine lost 3.5% of its time.

| A scan | The least | Median | Mean among the scans from p99 to p99.7 | Share of those that it delayed most |
|---|---|---|---|---|
| From the client to the follower's core | 1 | 3 | 13 | 18% |
| To the gateway and back | 2 | 3 | **26** | **47%** |
| At the gateway: a hub's turn, its block, and 20 ms between regions | 24 | **33** | 45 | 21% |
| The wait for a view | 0 | 0 | 4 | 7% |
| To the client | 0 | 0 | 3 | 4% |
| In all | 27 | 41 | 90 | |

The p99 is 74 to 86 at whatever point of a round a scan begins. So it is not the bursts of the product's own work, but the pauses of the follower's machine and of its gateway's. We had meant to give polls a thread of their own, and did not.

| An entry | The least | Median | p99 |
|---|---|---|---|
| From signing until the wave leaves the gateway | 1 | 22 | 70 to 120 |
| Until the cutter lacks only 40 voters' entries | 12, and 14 for the signatures | 35 | 50 to 60 |
| **Until the cut leaves** | 2 for its coding | **24** | |
| The cut's way, and the wait for values | 10 | 9 | |
| Coding and saving | 5 | 7 | 35 |
| The seal, and the vote | 13 | 29 | 54 |
| The certificate, and the hop to the follower | 15 | 24 | 47 |
| From signing to the acknowledgment | 72 | 156 | 300 |
| A round, for whose next wave an update first waits | 72 | 153 | 213 |

An update waits for up to a round, and then for its entry. So its p90 is about 300, and the p99 adds the longest rounds and the 0.5 to 1.4% of entries that miss one. **The aim needs rounds and entries of about 110 each.**
The stage that misses it is the cutter's wait for the last voters, whose machines are paused. One round in ten has a starved cutter besides, and its wave takes 115 to 170 ms.

## What each switch gave

Each row compares turns of one run. "Entry" is the median from signing to the acknowledgment, and "miss" is followers' entries on fibre.

| For scans | Fibre: median | p99 | A poll's p99 | Kept |
|---|---|---|---|---|
| Each poll through both voters | 41 to 40 | 82 to 74 | 71 to 61 | No: see below |
| **Guests' polls gathered for 4.8 ms, and not 9.7** | 41 to 38 | 82 to 84 | 71 to 71 | Yes. A voter gets 100 more questions a second |
| Both | 41 to 38 | 82 to 77 | 71 to 61 | |
| Gathered for 2.4 ms | 41 to 38 | 82 to 76 | 71 to 65 | No: it doubles the questions again for half a millisecond |
| Two hubs in each block | 41 to 41 | 82 to 77 | 71 to 70 | No |
| A hedge at 50 ms for 77 | 41 to 41 | 82 to 87 | 71 to 76 | No: 7% of polls were hedged |
| Hubs leave out twice as many voters, with quicker waves | 41 to 45 | 82 to 109 | 71 to 104 | No: three blocks are then no quorum |
| The follower's core at the clients' priority, in a run of its own | | | | No: a scan took 3 ms more than its poll, as before |

| For acknowledgments | Entry | Miss | Fibre p99 | Kept |
|---|---|---|---|---|
| **The cutter checks only a sample of each relay's signatures before it cuts** | 172 to 163 | 1.3 to 1.9% | 455 to 447 | Yes |
| **A gateway sends entries that are up to 30 ms late, and not 10** | 170 to 163 | 2.2 to 1.9% | 462 to 447 | Yes |
| **No zstd where the edits are short.** It was never tried alone | | | | Yes. By arithmetic it takes 1 to 2 ms from the wave's start |
| A relay waits half as long for its row | 162 to 163 | 1.2 to 1.9% | 423 to 447 | No |
| Those four together, in another run | 156 to 145 | 1.4 to 0.7% | 416 to 371 | |
| The cut leaves at most 20 ms after two thirds have come | 145 to 145 | 0.7 to 1.8% | 371 to 434 | No |
| A miss weighs 3 for 10 | 145 to 145 | 0.7 to 1.4% | 371 to 388 | No |
| That, and rounds of 137 ms for 148 | 145 to 142 | 0.7 to 1.9% | 371 to 422 | No |
| Rounds of 122 ms, with the cut's cap | 159 to 147 | 0.5 to 4% | 401 to 412 | No |
| Followers aim 19 ms closer to the wave | 154 to 145 | 0.8 to 3.6% | 371 to 429 | No |
| Each entry to both voters | 159 to 167 | 0.5 to 0.5% | 401 to 441 | No, though cellular misses fell from 4.2 to 2.5% |
| Rows of one, so that each voter sends to all, in a run of its own | 167 | 0.6% | 378 | No: the cut came after 75 ms for 70 |

**Whatever hurried the wave lost again.** An earlier cut only moved the wait to the voters, who lacked the same values, and each miss costs a round. The medians fell by 5 to 20 ms, and no p99 did.

The sample has a price. With 8 of 25 simulated voters telling `garble`, followers' acknowledgments had a p99 of 372 for 300 in the first 4 s, and with `corrupt` 324 for 374. A cutter that has met a forgery checks all again, for 20 s.

## A gain that was a loss

The second set of machines was far quieter, and the median one lost no time. These ran in turn, for 15 s each, and every history passed.

| Three runs of each | Fibre | Fibre, pooled | Cellular | Thin | Failed calls |
|---|---|---|---|---|---|
| Before any change | 51 / 336, 54 / 383, 52 / 323 | 53 / 340, 66 / 402, 58 / 339 | 123 / 486, 140 / 511, 139 / 502 | 1,279 / 1,926, 1,549 / 2,132, 1,272 / 1,933 | None |
| With all that had won (aa4e9428) | 49 / 351, **154** / 334, **187** / 320 | 59 / 365, 155 / 339, 204 / 358 | **400** / 500, **300** / 499, **341** / 499 | 1,277 / 1,756, 1,199 / 1,834, 1,422 / 2,022 | None |
| 0.4.1, with 600 voters | 117 / 687, 114 / 652, 118 / 760 | 139 / 785, 139 / 797, 142 / 837 | 327 / 1,231, 332 / 1,141, 345 / 1,201 | 3,332 / 4,103, 3,371 / 4,178, 3,333 / 4,318 | About 2,200 in each warm-up |

In the two bad runs a sixth of the followers had a scan p99 over 200 ms, and their updates were as quick as the rest's. Twice the polls are 4,790 a second, and the gateways' pools allow 4,500.
Beyond its pool, a gateway charged triple for any poll that had waited, so a follower that had once been in debt stayed there. We read that from the code, and a test shows it, but those runs had no log.

**Turns of 4 s could not show it,** since the budgets filled again between them. Polls go through one voter again, and only a flood pays triple. With that cure and a larger pool, two voters may yet win on busy machines.

## In turn with 0.4.1

This is 7c68f693, on the same machines half an hour later. One on fibre had been lost, so 596 sites ran. Runs are in this order, and every history passed. The worst machine lost 53 to 66% of its time.

| | Fibre, medians | Fibre | Fibre, pooled | Cellular | Thin | Oldest slot, p99 | Failed calls: measured, warm-up |
|---|---|---|---|---|---|---|---|
| Followers | 34 / 210 | 51 / 311 | 61 / 332 | 382 / 704 | 1,736 / 2,747 | 2,043 | 0, 0 |
| 0.4.1 | 58 / 448 | 113 / 662 | 150 / 841 | 2,251 / 2,768 | 3,398 / 4,243 | 8,996 | 25, 2,285 |
| Followers | 34 / 211 | 52 / 318 | 58 / 340 | 132 / 485 | 1,853 / 2,803 | 2,054 | **15**, 0 |
| 0.4.1 | 58 / 452 | 116 / 658 | 180 / 864 | 491 / 1,387 | 3,266 / 4,194 | 8,846 | 0, 2,138 |
| Followers | 34 / 210 | 52 / 309 | 60 / 329 | 138 / 484 | 1,167 / 1,824 | 2,563 | 0, 0 |
| 0.4.1 | 57 / 432 | 113 / 623 | 152 / 720 | 689 / 1,472 | 3,219 / 4,200 | 9,206 | 0, 2,269 |

| Aim | By the middle runs | |
|---|---|---|
| Fibre: 0.4 / 0.35 of 0.4.1's | 0.46 / 0.47, which is 52 / 311 | Missed |
| Cellular: 160 / 550 | 138 / 485 | Met twice in three |
| Thin: 1,200 / 2,000, and no failed call | 1,736 / 2,747, and 15 failed in one run | Missed |
| The oldest slot: 2.5 s | 2.1 s | Met twice in three |
| A follower: half of a voter's processor time in 0.4.1, and a fifth of its messages | 0.060 of a core for 0.13, and 19 a second for 830 | Met |
| No site sends over 30 Mbit/s | The busiest sends 27 to 28 | Met |

**On these quiet machines the changes gain little.** Against the build from before them, which ran earlier and not in this series, the medians fell by 2 / 5 ms, and the p99s went from 52 / 336 to 52 / 311.
Thin sites' p99s are higher than that build's 1,279 / 1,933 in two runs, at the same medians. [Referrals were later found to cause such runs](thin-followers.md#where-the-time-goes).

0.4 of 0.4.1's scans is 45 ms here, which is 11 above the median. 0.35 of its acknowledgments is 230, which needs rounds and entries of about 100 each.

## Other layouts, a hung region and random values

One run each. The first three are from the quiet machines with aa4e9428, which did not double near followers' polls among 61 or 31 voters. The last is from the first set, before any change.

| | Fibre | Fibre, pooled | Cellular | Thin | A voter's Mbit/s: median, most | Failed calls |
|---|---|---|---|---|---|---|
| 61 voters | 47 / 304 | 57 / 344 | 137 / 488 | 1,177 / 1,840 | 20, 25 | None |
| 31 voters | 61 / 314 | 68 / 345 | 118 / 466 | 1,439 / 2,059 | 25, 55 | None |
| 121, and a region hangs. It has the fault above | 150 / 342 | 192 / 357 | 366 / 448 | 984 / 1,525 | | None |
| 121, with random values | 118 / 553 | 196 / 620 | 2,027 / 3,033 | Nearly all fail | 135, 188 | Only at thin sites |

With random values a voter takes 0.28 of a core and a follower 0.06. One on fibre receives 41 Mbit/s, and sends up to 119 if it feeds others.

## Liars on 600 sites

40 voters and 100 followers lie, from the end of the warm-up: `turns --with` runs them as `stillframe-liar`. One run each, and every history passed. "Capped" has `roster limit 121-599 --value-bytes 4096`.
A follower that floods or gorges shares its two cores and its link with three correct sites. "Apart" leaves out those 30 or so machines.

| Before any change. Calm has 86 / 401, 250 / 541 and 1,634 / 2,359 | Fibre | Cellular | Thin | Failed calls: fibre, cellular, thin |
|---|---|---|---|---|
| `--feed-lie upstreams` | 110 / 468 | 308 / 775 | Failed | 0, 0, 215 |
| That and `--lie mixed` | 110 / 583 | 382 / 1,008 | 3,551 / failed | 0, 0, 81 |
| Only the hostile followers, capped | 545 / 952 | 610 / 1,270 | 2,926 / failed | 0, 0, 143 |
| The same, apart | 139 / 610 | 321 / 951 | 1,216 / 2,014 | None |
| All the lies, with no cap | **4,230 / failed** | Failed | Failed | 1,634, 4,244, 2,836 |
| All, capped | 789 / 1,386 | 2,000 / 3,686 | 3,410 / failed | 113, 167, 163 |
| The same, apart | 495 / 1,181 | 1,296 / 2,777 | 2,916 / 4,397 | 29, 54, 60 |

| With aa4e9428, whose calm has 154 / 334 by its own fault | Fibre | Cellular | Thin | Failed calls |
|---|---|---|---|---|
| `upstreams` and `--lie mixed` | 251 / 578 | 458 / 977 | 2,796 / 3,711 | 0, 0, 40 |
| All, capped | 394 / 931 | 1,465 / 2,306 | 4,484 / failed | 85 at voters, 1, 183 |
| The same, apart | 394 / 935 | 825 / 1,307 | 4,484 / failed | 41 at voters, 0, 169 |

**Lying upstreams or capped hostile followers cost fibre and cellular sites under twice calm. Both together miss that, and thin sites fail calls.** The stage is the move away from a liar, which should take a handshake and one difference.

- **Its handshake waited for over a second,** behind the hostile followers' 68 at each voter. A voter began 18 a second, and now 70. No follower on fibre then failed a call.
- **Its first view came whole,** on thin links. The cures are below, and halved the failures among lying upstreams.
- **Its polls were rationed for good** once floods had spent the pools, by the fault above. That cure has not run among liars on 600 sites.

The voters that failed were on the machines that lost most time, and we did not trace them.

## Thin links

- **At a load's start,** every slot gets its first value, which makes a view of 310 KB. It left only after the last one's receipt, and so seemed late. The follower raced it, and the rival sent as much again over the same link.
  A link with round trips over 100 ms is now allowed four more, up to 670 ms, for a view to begin. A simulated follower's longest wait went from 3.6 s to 2.2.
- **Among lying upstreams,** a rival had forgotten the follower's base, which was over 12 rounds old, and sent all 380 KB. It was given up just before the end, and the next began again. A voter now keeps 24 views, and a rival gets that allowance too.

## A full machine

In turn with etcd, the build from before these changes failed 160 and 3,400 calls in two of three warm-ups at 600 sites. Followers decided to dial 11,000 to 21,000 times in 18 s, and hedged a quarter to a third of their polls.

They took their own waits for a processor for their voters' faults. And a voter began only 18 handshakes a second, so dials queued for over a second, went unanswered, and were followed by more. We take that for the untraced failure at 500 sites too, and did not prove it.

Every wait by which a follower judges another now has one slack, which grows with the lateness of its own timers. No peer can stretch that. It replaced five constants. In the simulator, 36 followers on a full machine dialled 3 times in 5 s, for 62.

These are 31 voters and the rest followers on 32 cores, in turn with etcd's five members: `scripts/bench/local PROGRAM 31 --followers F --values telemetry --warmup 8 --duration 10`, and `compare/scripts/local etcd SITES --warmup 8 --seconds 10`.
Each half had a fresh machine, whose host was busy in some runs.

| Three runs of each | 500 sites | 600 sites |
|---|---|---|
| Before | 184 / 1,013, 165 / 907, 222 / 1,230 | 519 / 2,304, 311 / 1,502, 305 / 1,663. **3,400, 0 and 160 calls failed** in the warm-ups |
| etcd, in turn with that | 532 / 338, 146 / 65, 139 / 79 | Failed, 580 / 275, failed |
| **Now** (7c68f693) | 383 / 1,796, 181 / 1,002, 153 / 808 | 369 / 1,797, 329 / 1,650, 258 / 1,324 |
| etcd, in turn with that | 1,459 / 469, 4,408 / 2,022 with a few failures, 147 / 87 | Failed three times |

No call fails now, in the warm-ups either. Under load, all 600 sites together open about 25 connections a second, where followers had decided on over 600. The waits are the same, since the machine is still full.

## Checks

150 seeds of `--followers` and 150 of `--followers --feed-lies` passed, with the polls still doubled. `hubs_that_are_short_of_time_drop_no_poll_of_569_followers` tests the earlier cure for dropped polls: without it, 672 of 2,845 are put to the voters.
