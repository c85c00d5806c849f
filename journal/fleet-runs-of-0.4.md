# What each speed step gains on the fleet

One machine cannot hold 600 nodes at the full rates, and has neither the fleet's delays nor its four nodes on two cores. So these questions needed the fleet.

## First set of machines

**Question.** Where do a round and a scan spend their time at 600 nodes? What do the rounds' thread, values handed over ahead, and each change to the waves gain alone?

Each row is one run of 10 s, and every history passed. Times are in ms. "Steal" is the part of a machine's two cores that other tenants took. It moves scan p99 by about 5 ms and the acknowledgment's by 25, so believe the stages before small differences.

| Build | Scan p50 / p99 | Acknowledgment p50 / p99 | Steal |
|---|---|---|---|
| 0.3.0, first and later. The first lacked 12 nodes | 43 / 77 and 44 / 80 | 294 / 411 and 315 / 458 | 0.05, 0.06 |
| No updates, the floor (538a1a7) | 35 / 41 | | 0.02 |
| **The rounds' thread** (538a1a7) | 43 / 74 | 298 / 449 | 0.05 |
| That, with short scheduler slices for reads and clients | 46 / 83 | 326 / 461 | 0.09 |
| That, with rounds at the priority of bulk work | 42 / 73 | 312 / 451 | 0.05 |
| That, with rounds and the disk at normal priority | 44 / 77 | 300 / 429 | 0.04 |
| That, with hubs that tick every 6 ms, or 20, in place of 12 | 40 / 73 and 50 / 88 | 311 / 438 and 320 / 453 | 0.05, 0.07 |
| That, with blocks of 38, or 152, in place of 75 | 45 / 88 and 45 / 76 | 350 / 579 and 297 / 418 | 0.07, 0.05 |
| **Values ahead,** without that thread | 44 / 78 | 324 / 454 | 0.09 |
| The same nodes, scanned by a plain CBOR request | 43 / 75 | 307 / 441 | 0.06 |
| **Passes, the cutter served first, and a rest,** on 538a1a7 | 46 / 85 | 304 / 460 | 0.09 |
| That, without the cutter first | 44 / 77 | 280 / 420 | 0.05 |
| That, with other collectors for votes than for vouches | 44 / 73 | 276 / 399 | 0.05 |
| That, with sums only to near members | 48 / 131 | 342 / 660 | 0.12 |
| That, with no rest | 45 / 78 | 298 / 450 | 0.06 |
| **A poll in place of a certificate, and new hubs,** on c7c0c52 | 39 / 61 | 298 / 417 | 0.02 |
| The new hubs alone | 42 / 72 | 316 / 466 | 0.05 |

| Stage at 538a1a7, p50 / p99 | ms |
|---|---|
| A scan's poll | 38 / 62 |
| Its wait for the view | 0.2 / 29. With a poll in place of a certificate, 0.1 / 5 to 8 |
| Its hand-over to the client | 0.2 / 4 |
| From signing to the cut | 106 |
| From the cut to the seal | 41 |
| From the seal to the certificate | 38 |

**What we had guessed wrong.** These machines were quicker than those on which 0.3.0 took 110 / 670, and the work that was queued there is hardly queued here. So the thread and values ahead gained nothing that one run can show.
Half of this set's 77 ms is below its floor of 41.

A machine used 1.1 of its two cores: 0.52 in the nodes, 0.06 in the load, and the rest in the kernel and the tunnels. Telemetry has a quarter of the bytes, and still needs four fifths of the system time. So packets cost more than bytes, about 56 µs at each end.

After a blackout under load, the first update finished 3.4 s after the restart with the new start, and 4.6 s after it with 0.3.0.

## Second set of machines

**Question.** What do those steps gain together, calm and among liars and members that run a tenth of the time? Do 9,400 light sites work, and what do they cost the voters?

Each row is one run. The builds after the first have link-time optimisation.

| Build and case | Scan p50 / p99 | Acknowledgment p50 / p99 | Cores a node | Steal |
|---|---|---|---|---|
| 0.3.0 | 46 / 87 | 327 / 470 | 0.125 | 0.11 |
| 6b1dd97: the threads, less work for each wave and each scan, and the old waves and hubs | 40 / 67 | 281 / 407 | 0.120 | 0.05 |
| That, with fewer bare acknowledgments and wake-ups | 39 / 64 | 267 / 378 | 0.119 | 0.04 |
| 9d82277: the new waves and hubs, without those. It lacked 4 nodes | 44 / 71 | 282 / 405 | 0.135 | 0.09 |
| That, with hubs that tick every 6 ms | 39 / 65 | 293 / 417 | 0.134 | 0.09 |
| 9d82277 with telemetry | 43 / 71 | 309 / 445 | 0.137 | 0.11 |
| With 199 dead | 48 / 98 | 260 / 434 | 0.131 | 0.08 |
| With those 199 running 0.1 s of each second | 83 / 543 | 693 / 1,514 | 0.127 | 0.08 |
| With 199 mixed liars, seed 7001 | 48 / 106 | 570 / 1,501 | 0.122 | 0.10 |
| With 9,400 light sites and 4 observers | 287 / failed | all failed | 0.217 | 0.32 |

**Two of these failed.**
- Among the liars, one correct node fell behind, used 0.57 core, and did not catch up until the load ended. 230 of its operations timed out.
- All 10,004 processes were ready 38 s after their start, and a light site used 0.002 core. But under load the voters sent 2,400 messages a second each, their machines were full, and no update finished in 15 s.
  On one machine, 31 voters had served 2,000 light sites with ease. A light entry is relayed along a row and its columns, and those are four times as long among 600.

The runs also showed that a member that kept the first turn both cut and collected, and so sent 9,900 messages a second.

## Third set of machines

**Question.** What are the figures of all the steps together, in turn with 0.3.0? Did the fixes cure the second set's two failures?

| Scan / acknowledgment p99 | 85f339f | 0.3.0 |
|---|---|---|
| Calm, three runs each in turn | 1,028 / 2,440 with 148 timeouts, 81 / 537 and 69 / 588 | 97 / 604, 91 / 502 and 90 / 525 |
| Scans by a plain CBOR request | 82 / 527 | |
| Telemetry | 75 / 542 | 87 / 515 |
| 199 dead from the start | 103 / 476 | |
| 199 run a tenth of the time | 552 / 2,980, with 33 timeouts | 333 / 2,110 |
| 199 mixed liars | 644 / 2,510, with 9 timeouts | 246 / 1,428 |

This set was worse than the others: several machines lost half a core or more to other tenants.

**The steps together did not halve anything.** In the two good runs, scan p99 was 0.77 and 0.89 of 0.3.0's, and acknowledgment p99 was 1.07 and 1.12 of it. In the other run, the start of the load set off 12 s of overload.
Then 46% of entries missed their round, and an operation cost 59 messages in place of 37. Among liars, and among members that run part time, the p99s were worse than 0.3.0's. No single node stayed behind.

We suspected the rule by which a member that is often late says so to all. On full machines many say it at once, which is more work, and the rest then relay for them.
So we tried e1591ac, built without link-time optimisation, with that rule and its extension in 2bfa4fd switched off. Pairs are scan / acknowledgment p99, from one run each. Each lacked two or three nodes.

| | 199 mixed liars | 199 run a tenth of the time |
|---|---|---|
| 0.3.0 | 246 / 1,428 | 333 / 2,110 |
| e1591ac (**kept**) | 435 / 2,320 | 416 / 2,742 |
| Without 2bfa4fd | | 4,459 / 39% fail |
| Without either | 200 / 1,519 | 1,618 / 3,119 |

Our first guess, that 2bfa4fd alone did the harm, was wrong. The rule itself costs about a third of the wait among liars, and saves more than that among members that really are slow. We kept it, since no operation failed with it.
e1591ac also has c3f406e, which stops such words once over f members have spoken.

**What to try next.**
- A member should say that it is late only when it is later than its peers, so that a busy fleet says nothing.
- The best run of any set had neither the new waves nor the new hubs: 64 / 378 against 87 / 470, though with less steal. Those two add half as many messages again, and the earlier cut leaves more voters to fetch and to check signatures.
  Take each out in turn, with three runs on one set of machines.

## Fourth set of machines

**Question.** Does judging lateness from polls cure the overload, calm and among liars and slow members? Do aggregators shorten a round at 600? What does each wait of a wave buy?

Each row is one run of a build without link-time optimisation, on top of 9eed51cd. Steal was 0.05 to 0.11 of a machine.

| Build and case | Scan p50 / p99 | Acknowledgment p50 / p99 | Messages a second |
|---|---|---|---|
| 0.3.0. It lacked 8 nodes | 46 / 85 | 330 / 468 | 608 |
| 9eed51cd, twice | 43 / 95 and 42 / 89 | 359 / 649 and 336 / 608 | 952 |
| That, with no rest and bundles sent at once | 39 / 75 | 335 / 515 | 943 |
| That, with no scans | | 254 / 370 | 431 |
| That, with aggregators | 47 / 120 | 369 / 736 | 1,085 |
| Those among 199 liars | 70 / 693 | 784 / 1,555 | 1,817 |
| **Lateness judged by polls,** first draft | 44 / 86 | 321 / 523 | 608 |
| With 199 that run a tenth of the time | 63 / 493 | 953 / 1,620 | 953 |
| Among 199 liars, with 231 timeouts | 54 / 159 | 644 / 1,761 | 796 |
| **Its second draft** | 42 / 73 | 282 / 412 | 639 |
| With 199 that run a tenth of the time | 58 / 146 | 453 / 771 | 934 |
| With 199 killed as the measured time begins | 67 / 184 | 471 / 1,212 | 770 |
| Among 199 liars | 53 / 127 | 556 / 942 | 810 |

So the polls' extra packets had cost the acknowledgments more than any change to the waves had gained. Killing a third costs more at p99 than slowing it.

In four calm runs and the first among liars, up to 59 updates of the last second timed out. The script had stopped each machine's nodes when its own load ended, which took the quorum from the last machines.
Later runs stop all nodes at one time, and none has such a timeout.

With 9,400 light sites and tags in place of their signatures, the start of the load overwhelmed the voters, and 46% of their updates failed. The fleet was recovering when the run ended. At a quarter of the light sites' rate, none failed.

## Fifth set of machines

**Question.** With the cheaper polls, what do a beat from the cut, relays that do not wait, and aggregators gain, calm and when a third is killed?

Every row has the second draft above, and is one run whose history passed.

| Build and case | Scan p50 / p99 | Acknowledgment p50 / p99 | Entries that missed their round | Steal |
|---|---|---|---|---|
| Nothing more | 38 / 61 | 240 / 346 | 0.7% | 0.02 |
| A beat from the cut. It lacked 4 nodes | 38 / 58 | 249 / 363 | 0.3% | 0.02 |
| **That, with bundles sent at once** | 38 / 54 | 235 / 331 | 0.1% | 0.01 |
| Those, among 199 liars | 46 / 116 | 585 / 1,281 | 5.0% | 0.06 |
| Those, with 199 killed | 71 / 166 | 490 / 1,253 | 1.6% | 0.09 |
| Three aggregators for each block | 44 / 104 | 328 / 612 | 2.9% | 0.07 |
| Telemetry, on the build for light sites | 40 / 67 | 290 / 430 | 0.8% | 0.04 |
| That, with 9,400 light sites and 4 observers | 42 / 73 | 383 / 618 | 1.3% | 0.04 |

The same draft took 73 / 412 on the fourth set and 61 / 346 here, and 0.3.0 was not run here. So compare rows of one table only.
In the last row the light sites' p99s were 209 / 890, and the observers' scans took 286. What cured the collapse was that late guests no longer resend, redial or poll again.

## Sixth set of machines

**Question.** Do 2,000 voters work at the full rates, and do aggregators and larger blocks help there?

They do not work yet. The set was 250 machines of four cores, with telemetry and blocks of 125. The slowest machines took 48 and 58 s to be ready, and some were left out.

| | Nodes | Failed scans | Failed updates | Update p50 in the last second |
|---|---|---|---|---|
| With aggregators | 1,840 | 6.2% | 12.9% | 1,195 |
| Without | 1,984 | 3.5% | 10.0% | 1,358 |

Both runs were overwhelmed as the load began, and were still recovering 15 s later. Neither gave a wrong answer.

## Seventh set of machines

**Question.** What are the figures of all the steps together, in turn with 0.3.0? Do hubs that tick more often gain anything now?

This set lost a tenth of its processor time to other tenants, and two machines lost half. Each figure is one run's scan / acknowledgment p99, and no operation failed in the measured time.

| Case | dc6e303 | Others |
|---|---|---|
| Calm | 160 / 805. It lacked 8 nodes | 0.3.0: 168 / 778 |
| Hubs tick every 8 ms in place of 12 | 114 / 714 | |
| 199 killed | 280 / 1,641 | |
| 199 run a tenth of the time | 833 / 1,918 | The second draft: 600 / 1,767. a03f9c4: 410 / 2,098 |
| 199 mixed liars | 178 / 1,546 | The second draft: 168 / 1,544. a03f9c4: 163 / 1,350 |

So on starved machines the gain is gone. **Every history failed the check of order, that of 0.3.0 too.** Scans at one machine showed updates before they had begun, which points to its clock.
Without that machine's recording, the seven histories that had no liars pass. Those with liars were not checked again.

## Eighth set of machines

**Question.** What are the figures of e0be7b1, in turn with 0.3.0?

[docs/performance.md](../docs/performance.md) has them. By the medians, scan p99 is 0.71 of that of 0.3.0, and acknowledgment p99 is 0.84. The aims were 0.5 and 0.55.
No calm run of 600 voters alone, from the fourth set on, fell into overload as its load began. Among liars and slow members, the fleet has settled by the fourth second.
Scan p99 among liars is worse than that of 0.3.0, and than that of every earlier draft on its own machines. We have not found why.

**Question.** Do 9,400 light sites still fit, now that the waves come more often? The same machines get the light sites' machines added.

Not everywhere. In one run of e0be7b1, **804 operations timed out,** all at the eight voters of two machines, and all in the load's first 17 s. The history passed.
At the other voters, scan / acknowledgment p99 was 90 / 701, against 75 / 479 with no light sites. Light sites had 205 / 901, and observers' scans 137.

## Ninth set of machines

**Question.** Does the mixed fleet serve its thin and cellular sites, and what do they cost the rest? One machine cannot carry 600 nodes at the full rates, and the traffic that a thin link must take grows with the fleet.
This set has 1,500-byte packets.

Each region's last 40 or so sites are the slow ones, four to a machine, and their delay is all on what they send. These are single runs of 20 s, as scan / acknowledgment p99. With every site on fibre, e0be7b1 had 95 / 704.

| Sites | e0be7b1 | 0.3.0 |
|---|---|---|
| Fibre | 2,006 / 3,620, and 863 operations failed | 386 / 1,485 |
| Cellular | 2,034 / 3,885, and 93 failed | 961 / 2,789 |
| Thin | 81% of scans and 92% of updates failed | All failed |

So thin sites hurt the others more than they did in 0.3.0, which no smaller run had shown. By the last second, fibre had recovered to 164 / 982.

## Tenth set of machines

**Question.** Do 2,000 voters bear their load if polls and waves come less often? A poll's messages grow with the number of blocks, and neither the hubs' tick nor the least period grows past 600 voters.
Only 1,000 cores can run so many nodes.

We gave the machines back before we saw that the recordings had been too large to fetch. Only those of seven machines came, which were among the slowest. These are their figures, from single runs of e0be7b1.

| Block, tick and least period | A node's messages a second | A machine's busy share | Entries that miss their round | Disk writes, KB/s |
|---|---|---|---|---|
| 250, 30 ms, 90 ms | 802 | 0.65 | 91% | 3,703 |
| 250, 30 ms, 390 ms | 897 | 0.67 | 92% | 3,578 |
| 125, 36 ms, 600 ms, at two machines only | 477 | 0.47 | 41% | 351 |

One starved machine failed over half of its updates in every run. Its failures stop in a run's last seconds, probably because the load ends. We had read that as a recovery, here and in the run with light sites.

## Eleventh set of machines

**Question.** Which stall makes the p99 among liars and slow members? Do larger blocks with quicker ticks shorten scans, at the same number of messages? Neither shows among 100 nodes, and one machine cannot carry 600.

| Block and tick, on e0be7b1 | Scan p50 | Scan p99 | Acknowledgment p99 | Cores a node | Messages a second |
|---|---|---|---|---|---|
| 75 and 12 ms, the defaults | 42.5, 42.4 | 84, 77 | 496, 431 | 0.115, 0.116 | 649 |
| 75 and 8 ms | 40.1, 40.1 | 80, 72 | 439, 457 | 0.119, 0.119 | 730 |
| 152 and 8 ms | 39.7, 39.8 | 78, 72 | 434, 432 | 0.116, 0.117 | 688 |
| 152 and 12 ms | 43.6 | 82 | 439 | 0.116 | 599 |

A quicker tick takes 2.5 ms from the median, and from the p99 less than two runs differ by. It costs every voter half as many questions again, and polls are what fills thin links and crowded machines. So the defaults stay.

One draft had a switch for its changes to second votes, fetches and hubs. With them on and off, it had 101 / 1,028 and 106 / 1,021 among liars, and 500 / 1,304 and 180 / 954 among slow members.
So one stall in the first seconds decides a run's p99, and single runs cannot rank two builds.

## Twelfth and thirteenth sets of machines

**Questions.** Does the mixed fleet recover if members leave thin relays, and thin voters leave the rounds sooner? The simulator does not show its failure. And do 2,000 voters bear their load if late nodes gather their polls, as 600 on one machine now do?

In two runs, fibre had 242 / 1,273 and 326 / 1,576, with 1 and 39 failed updates. Cellular had 486 / 1,727 and 1,703 / 2,209. Thin sites still finished almost nothing, because they fetched their first view in small pieces, one after another.

2,000 voters had 216 / 1,351 in one run, and 0.14% of the scans and 0.23% of the updates failed. The machines were busy for 0.48 of the time, and 2% of the entries missed their round.

## Fourteenth set of machines

**Questions.** Do thin sites finish now that they fetch more at a time? Are the two stalls that the traces showed among slow members gone? And does the draft for 2,000 voters cost the calm fleet anything?

Only the first was run. Thin sites finished 95% of their scans and 83% of their updates, with medians of 2.9 and 3.7 s. But 1.1% of the updates failed on fibre and 1.5% on cellular links.
This set lost 0.14 of its processor time to other tenants, and the failures were at machines whose voters had left the rounds as thin ones do.

## Fifteenth and sixteenth sets of machines

**Question.** What are the figures of 0.4.0, in turn with 0.3.0: on the fleet, with light sites, on the mixed fleet and with 2,000 voters? Each needs machines or packets of its own size.

These are of 1d4a5fe. The 2,000 voters were not run again.

| Three runs of 10 s each, in turn | 1d4a5fe | 0.3.0 |
|---|---|---|
| Scan p50 | 43, 42, 41 | 50, 51, 49 |
| Scan p99 | 93, 87, 78 | 113, 131, 107 |
| Acknowledgment p50 | 331, 307, 313 | 406, 406, 386 |
| Acknowledgment p99 | 520, 448, 447 | 615, 722, 561 |
| Update, then scan, p99 | 525, 456, 450 | 638, 719, 556 |
| Age of a scan's oldest slot, p99 | 1,007, 1,492, 1,549 | 1,130, 1,452, 1,410 |
| The median node's cores | 0.118, 0.118, 0.118 | 0.123, 0.124, 0.125 |
| Its disk writes, KB/s | 271, 278, 281 | 237, 246, 249 |
| The busiest node's Mbit/s | 66, 62, 67 | 68, 70, 94 |
| The largest node's MiB | 66, 69, 66 | 66, 64, 70 |

On another set, e0be7b1 had 68 / 371 with plain CBOR scans, and with telemetry 60 / 395 against 79 / 471 for 0.3.0.

| On the first table's machines | p99s | Also |
|---|---|---|
| Telemetry | 101 / 489 | The busiest site sends 12 Mbit/s |
| 199 mixed liars, three seeds | 140 / 1,442, 130 / 1,211, 166 / 1,427 | The longest wait is 2,646 |
| 199 liars that all tell the lie `corrupt` | 451 / 2,149 | The longest wait is 3,696 |
| 199 nodes run a tenth of the time | 150 / 1,345 | |
| 199 nodes are killed | 4,099 / **failed** | **16% of updates fail,** in [one stall](bugs/bare-quorum-with-starved-voters.md) |
| A blackout | | The first update ends 5.6 s after the restart. **0.7% of calls still fail** 10 s later, so the last site's time is unknown |

On another set, the first update after a blackout took 4.2 s with e0be7b1 and 4.8 s with 0.3.0.

| With telemetry | p99s | Failed |
|---|---|---|
| 600 voters beside 9,400 light sites and 4 observers | 361 / 935 | None |
| Those light sites | 246 / 1,088 | None |
| Those observers' scans of all slots | 434 | None |

| The mixed fleet, with 1,500-byte packets | 1d4a5fe | 0.3.0 |
|---|---|---|
| 75% on 100 Mbit/s | 173 / 922 | 330 / 1,530 |
| 20% cellular | 638 / 1,944 | 1,276 / 3,281, and 0.3% fail |
| 5% thin: 3 Mbit/s, 150 ms more, 1% loss | **11% of scans and 21% of updates fail** | All fail |

On one machine:

| Three runs each, in turn | beb2f3c | 0.3.0 |
|---|---|---|
| 100 nodes | 12–37 / 131–238 | 20–24 / 137–155 |
| Cores a node | 0.18 | 0.20 |
| A tenth send 100 updates a second, and the rest 5 | 12–30 / 130–213 | 17–20 / 138–172 |
| 16 quiet nodes, one update after another: median | 11–13 | 32 |

By the medians, scan p99 is 0.77 of that of 0.3.0, acknowledgment p99 0.73, and processor time 0.95. The oldest slot is no younger. Other tenants took 0.02 to 0.03 of the machines in the runs of 0.4.0,
and 0.03 to 0.04 in those of 0.3.0, which favours the former. Two machines were starved, and with 199 nodes killed [the fleet stalled](bugs/bare-quorum-with-starved-voters.md).

## Seventeenth set of machines

**Questions.** What do the last sites wait for after a blackout of 600? And does a bare quorum with starved voters stall there for the reason that it does among 40 on one machine?
One machine cannot tell, because 600 nodes fill its processors. A build that traces each round runs both cases once.

With 199 nodes killed and six more stopped for 300 ms of every 400, the stall came again: 17,680 operations timed out.

## Eighteenth set of machines

**Questions.** Do the drafts cure that stall, the cost of the lie `corrupt`, and the age of the oldest slot? All three show only among 600 nodes that have processors to spare.

The bare quorum finished every call, with p99s of 1,582 / 4,044. `corrupt` had 365 / 806, and mixed liars 148 / 1,067 and 139 / 1,020.
Two drafts in which owners sign at other times did not make the oldest slot younger: its p99 was 1,565 and 1,189, against 786 without them.

## Nineteenth set of machines

**Question.** Do all the mixed fleet's thin sites leave the rounds within seconds, and does a wider window bring their calls under the timeout? The simulator has no real TCP, so it cannot say.

All 28 left and stayed out. After the warm-up none of their scans failed, and 0.4% of their updates with a window of 8 pieces, or 0.8% with 4. About 3,000 calls failed in the warm-up of each run.

## Twentieth set of machines

**Questions.** Does the cure for a bare quorum hold without its riskiest part? Do fewer proofs and a second probe shorten the first second among liars? And is the oldest slot younger if the cutter takes a late owner's entry at once?

These machines were starved: calm scan p99 was 314 to 432, against 72 on the eighteenth set. So the first two questions got no clear answer. The bare quorum failed 347 calls, and the two runs among liars 138 and 42.
With late entries taken at once, acknowledgment p99 was 734 and 821, in turn with 789 and 869 without. The oldest slot's p99 was 1,330 and 3,122, against 3,105 and 2,934.

## The last three sets of machines

**Question.** What are the figures of 0.4.0, now that it treats starved voters, blackouts, forging relays and thin voters differently? The fleet, with and without light sites, the mixed fleet and 2,000 voters each need machines or packets of their own.

[figures-of-0.4](figures-of-0.4.md) has the figures, of the code of 1af5f43. By the medians, scan p99 is 0.81 of that of 0.3.0, acknowledgment p99 0.77, and processor time 0.97. The oldest slot is no younger.
Each run's p99 follows what other tenants took of the machines: 0.039, 0.065 and 0.035 for 0.4.0, and 0.070, 0.053 and 0.054 for 0.3.0. Waves came more often on these machines than before, so disk writes passed the aim of 300 KB/s.

**0.3.0 was quicker than 0.4.0 with a bare quorum and six part-time voters,** in the one pair of runs, and neither failed a call. So the fleet shows that the stall is gone on these machines, but no gain over 0.3.0.
The telemetry run's history fails for 31 timeouts in the warm-up. The first were at the machine whose nodes also had its longest waits.

**2,000 voters did worse than on the thirteenth set:** 4,944 / 2,204 against 216 / 1,351, and 4,927 calls failed with the warm-up. After it, the failures were at 14 machines, of which only five lost over 0.15 of their time to other tenants.
They fell from about 900 a second to 9 in the last second. No earlier build ran beside it, so a regression since e60e089 is not ruled out. The next run should have both builds in turn.

The README's plot takes 16 and 100 voters from [the comparison](beside-etcd-and-simplex.md), and the rest from these runs.
