# Figures from before 0.4.0

These are of 0.2.0, 0.3.0 and e0be7b1, a draft of 0.4.0. [The method](../docs/performance.md#method) is unchanged.

| The fleet, three runs each in turn | e0be7b1 | 0.3.0 |
|---|---|---|
| Scan p50 | 41, 40, 41 | 46, 44, 44 |
| Scan p99 | 82, 69, 69 | 97, 92, 100 |
| Acknowledgment p50 | 279, 281, 286 | 347, 336, 349 |
| Acknowledgment p99 | 477, 432, 416 | 515, 492, 561 |
| Update, then scan, p99 | 570, 420, 420 | 515, 487, 563 |
| Age of a scan's oldest slot, p99 | 971, 738, 888 | 885, 856, 1,065 |
| The worst site's scan p99 | 578, 249, 357 | 339, 446, 496 |
| The median node's cores | 0.115, 0.114, 0.113 | 0.122, 0.121, 0.121 |
| Its disk writes, KB/s | 325, 324, 311 | 290, 297, 296 |
| The busiest node's Mbit/s | 109, 102, 91 | 93, 104, 89 |

Each run lasts 10 s, and every history passes. The first run of e0be7b1 lacked four nodes. No node used over 58 MiB, and an operation cost 26 peer messages.
[The journal](fleet-runs-of-0.4.md) says where the time goes, and has a set of busier machines on which the two builds were level.

These cases had one run each on the same machines. Pairs are scan / acknowledgment p99.

| Case | e0be7b1 | 0.3.0 |
|---|---|---|
| Scans by a plain CBOR request | 68 / 371 | |
| Telemetry. The busiest site of e0be7b1 sends 18 Mbit/s | 60 / 395 | 79 / 471 |
| 199 nodes are killed | 149 / 1,005 | |
| 199 nodes run a tenth of the time | 413 / 1,012 | 537 / 1,799 |
| 199 mixed liars | **380** / 1,014, and the longest wait is 1,934 | 147 / 1,268, and 2,299 |
| A blackout under load: seconds from the restart to the first update | 4.2 | 4.8 |

Among liars and slow nodes, the first three seconds of the fault make the p99s of e0be7b1.

**With 2,000 voters on 1,000 cores, 10% and 13% of the updates failed,** in two runs of an earlier build with telemetry. The start of the load overwhelmed them ([journal](onset-of-a-load.md)).
`scripts/bench/crowded` shows the same among 600 on one machine.

With 9,400 light sites and 4 observers on further machines, no operation failed in one run. The voters' p99s rose from 67 to 73 ms for a scan and from 430 to 618 for an update. Light sites waited 209 and 890 ms,
and observers 286. A voter used 0.026 of a core more, and wrote 1,156 KB a second in place of 325 ([journal](guests.md)).

Release 0.2.0 had these figures on another set of machines:

| Case | Scan p99 | Acknowledgment p99 | Longest wait |
|---|---|---|---|
| One machine hangs and one dies | 107 | 597 | 267 for a scan, 986 for an update |
| 19 mixed liars, three seeds | 116 to 118 | 753 to 851 | 1,192 |
| 199 mixed liars, three seeds | 299 to 670 | 2,066 to 2,784 | 5,311, for an update-then-scan |

The mixed fleet has telemetry and 1,500-byte packets. One run each gave these p99s, as scan / acknowledgment:

| Sites | 0.2.0 | 0.1.0 |
|---|---|---|
| 75% on 100 Mbit/s | 218 / 1,278 | 198 / 869 |
| 20% cellular: 20 Mbit/s, 80 ms more and 0.5% loss | 309 / 1,690 | 585 / 1,547 |
| 5% thin: 3 Mbit/s, 150 ms more and 1% loss | **66% of scans and 90% of updates fail** | 98% and nearly all fail |

| One machine, three runs each in turn, b694644 | 0.2.0 | 0.1.0 |
|---|---|---|
| 100 nodes, scan / acknowledgment p99 | 20 to 25 / 119 to 140 | 20 to 21 / 144 to 151 |
| 600 nodes | **Most operations time out** | 1,238 to 3,625 / 2,423 to 5,376, with a few timeouts |

A node of 600 needs about twice the processor time that such a machine can give it ([journal](one-machine.md)). The other set-ups have not been measured on 0.2.0.
With timeouts of 60 s, 600 nodes of 0.3.0 finished every operation of 10 s at the full rates on about eight cores, the last after 42 s ([journal](bugs/lateness-makes-work.md)).
After a blackout of 600 on 32 cores, all nodes of 0.3.0 were ready in 67 to 102 s, and those of 0.2.0 in 45 to 47 s (`scripts/bench/blackout PROGRAM 600 90`, three runs each in turn).
