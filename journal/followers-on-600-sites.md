# Followers on 600 real sites

**Decision.** A follower signs before the certificate where the next wave follows it closely, and keeps each view ready for its next poll. The waves keep their pace, and the cutter its wait.
At fibre sites, the p99s are then 0.44 and 0.43 of those of 0.4.1's 600 voters. We had aimed at 0.4 and 0.35.

Pairs are scan / acknowledgment p99, in ms. The mixed fleet has 600 sites on 150 machines of two cores, in four regions 20 ms apart, with 2 KB of telemetry. 121 sites vote, all on fibre and nearly all on machines of their own.
"Fibre" leaves out the tenth of the machines that lost most time to other tenants. A run is 15 s, after 8 s of warm-up. Processors differ up to twofold between machines, and packets pass a tunnel that uses their cores.

## The questions

1. One machine cannot hold 600 sites, and the simulator has no TCP, no tunnel and no cost for a follower's work. Which stage of a follower's scan and acknowledgment misses [its roofline](followers.md#the-roofline) on real links?
   Do quicker waves, a higher priority or a flatter tree of feeds help? That takes all 150 machines, since a view's bytes and each voter's load follow from the number of sites.
2. The first runs showed that the cut waits about 40 ms for stragglers, which only machines with other tenants have. What does a shorter wait cost in missed entries? Does signing early end the followers' misses?
3. With the cures, how do followers compare with 0.4.1's 600 voters, three times in turn? What do they cost, and what happens when a region hangs?

For the first two, a scratch build logged each message of the feed with its time.

## The first version

One run each, in this order. The median machine lost 0 to 4% of its time. Every history passed.

| | Fibre | Fibre, pooled | Cellular | Thin | Failed calls: measured, warm-up |
|---|---|---|---|---|---|
| Followers | 76 / 513 | 194 / 631 | 177 / 707 | 2,066 / 3,576 | 21, 3 |
| 0.4.1, with 600 voters | 143 / 838 | 374 / 999 | 346 / 1,363 | 3,451 / 4,258 | 6, 2,598 |
| Waves of 20 MB a second, for 8.5 | 74 / 511 | 167 / 576 | 133 / 561 | 1,331 / 2,162 | 0, 18 |
| `peers.bulk_nice = 0` | 73 / 486 | 132 / 529 | 135 / 564 | 1,432 / 2,084 | 0, 0 |
| A region hangs | 118 / 497 | 177 / 574 | 231 / 958 | 1,383 / 1,994 | 0, 4 |
| All fed by voters | 76 / 557 | 204 / 643 | 134 / 634 | 1,270 / 2,029 | 0, 60 |
| Random values | 238 / 788 | 395 / 987 | 3,068 / 4,314 | All fail | 9,982, 5,107 |

No setting made a difference beyond the noise. The logs showed why:

| Stage, at a follower on fibre | Median | p99 | Roofline |
|---|---|---|---|
| A poll, at the gateway | 34 | 51 to 76 | 26 to 32 |
| A poll through a near gateway | 38 | 68 | |
| **The same through a far one, for 22% of the followers** | 55 | 78 | |
| A draft, from its first piece to its hash | 6 | 38 | 2 |
| From then to its certificate | 43 | 66 | |
| **From the certificate to the next wave** | 16 | 29 | |
| **From the wave to the draft** | 85 to 102 | 141 to 163 | 45 |
| A round | 156 to 170 | 190 to 207 | 113 |

- **Scans wait for their polls, and hardly ever for views.** The draft is whole about 25 ms before the first vote, at the second level of the feeds too. So we did not pass pieces on sooner, or give polls a thread of their own.
  The tail was the followers that had started before their near voters, and had stayed with far ones. They now [go home](../docs/followers.md#how-one-is-fed).
- **A fifth of the near followers' entries missed their wave,** and each miss costs a round. A wave left 16 ms after its certificate. That must cover a hop, a pairing, a signature and a hop back, on a busy machine.
- **Rounds were not paced by their bytes.** We had expected that limit, of 138 ms, to hold them at 7 a second. But they took longer than that by themselves, and a limit of 85 gained 3%.
- **A voter checks followers' signatures for 14 ms of each round,** one bundle after another. Even so, it has nearly all of the wave after 35 to 45 ms. The rest is the cutter's wait for a few voters.

## Signing before the certificate

A follower may sign one entry for each certificate that it has checked. An entry of an earlier round is as good in a cut, and far followers always used that. Now near ones do too.
One whose last entry is on its way to the coming wave aims at the wave after, by the rounds' real length. If the next certificate comes first, it signs just before it takes that, or it would lose that round's seq.

Misses on fibre fell from about 20% to 2.5%. The median entry reaches its gateway 31 ms before the wave, and every acknowledgment pays that.
Nine in ten of the remaining misses had reached the gateway after its wave began, about two in five of them by under 13 ms. So a gateway now sends a second message, within the linger that a voter's own entry has.

We also weighed signing at the draft, which cannot reach a wave from 60 ms away. Signing for any unused round needs no such care, but changes R1. And a longer rest between rounds would cost every site twice its length.

## A view that no poll could use

On machines that lost 6% to other tenants, a tenth of the followers' scans took a whole further round, in every round. Their polls had been answered in time, and they held the right view.

A light site's view comes with its poll, so the kernel kept a view for scans only while a poll was open. A follower's comes between polls. It could then serve a scan only as a draft does, if a quorum named its ballot.
Among idle machines every voter has voted in every round, so that hid the fault, and the simulator counted those scans as F1's gain. Where some voters had missed the vote, the scan waited for the next certificate.

With the cure, F1 serves none of 580 scans next to a voter in the simulator, and 8% in a deep tree of feeds. The drafts still move the transfer out of the scan.

## A shorter wait for the cut lost

The cutter has all but a few of the 121 voters' entries after about 40 ms, and cuts after 70 to 80. The runs had the fault above, so only the acknowledgments compare.

| One run each | Steal at the median machine | The cut leaves after | Owners missing | A round | Voters' entries that miss | Fibre's acknowledgments, p50 / p99 |
|---|---|---|---|---|---|---|
| As it is | 6% | 69 | 2 | 187 | 4.7% | 297 / 564 |
| As it is | 8% | 79 | 1 | 180 | 3.1% | 298 / 563 |
| A miss weighs 3 for 10, and the wait ends a linger after two thirds have come | 11% | 48 | 8 | 180 | 13.8% | 306 / 604 |

The round was no shorter, though those machines were busier. Misses rose fourfold, so the wait stays.

**What went wrong.** One machine's clock was 1.66 s behind. The first of those histories passes only with that much clock error allowed. In the next turn, that machine's old nodes still ran when the others started afresh.
Those saw a fleet with later rounds than their empty disks, and rightly refused to serve. That run was void.

## Bytes and processor time

| Change | Gain |
|---|---|
| `fields::pack` overwrites bytes that are in no field | A thin follower in the simulator meets 1,500 / 2,500, from 1,964 / 2,756. The real load has no such bytes |
| A cell's header takes 4 bytes for 15, and a hash 4 bits a digit | 65 KB for 187 ms of changes, where 168 ms took 71. That is about a sixth less |
| Texts are compared 16 bytes at a time | 2.6 µs to pack a value and 1.9 to unpack it, from 3.1 and 2.1 |
| A reader and a writer of bits by hand, in place of the library | 2.5 and 2.1 µs, which is no gain. Left out |

## In turn with 0.4.1

This has all of the above, followers that go home, and the rules for [lying feeds](lying-feeds.md). Runs are in this order, and every history passed. The worst machine lost 48 to 66% of its time in each.

| | Steal at the median machine | Fibre, medians | Fibre | Fibre, pooled | Cellular | Thin | Oldest slot, p99 | Failed calls: measured, warm-up |
|---|---|---|---|---|---|---|---|---|
| Followers | 5% | 48 / 285 | 144 / 561 | 172 / 586 | 182 / 637 | 1,621 / 2,223 | 2,381 | 0, 0 |
| 0.4.1 | 6% | 82 / 625 | 220 / 1,107 | 357 / 1,185 | 412 / 1,605 | 3,324 / 4,318 | 8,537 | 2, 2,438 |
| Followers | 3% | 43 / 262 | 95 / 474 | 131 / 511 | 205 / 661 | 1,540 / 2,366 | 2,299 | 0, 22 |
| 0.4.1 | 7% | 80 / 613 | 215 / 1,132 | 446 / 1,286 | 554 / 1,663 | 3,809 / failed | 9,316 | 93, 2,665 |
| Followers | 3% | 44 / 265 | 91 / 480 | 117 / 504 | 153 / 575 | 1,234 / 2,001 | 4,470 | 0, 9 |
| 0.4.1 | 8% | 83 / 623 | 208 / 1,078 | 300 / 1,153 | 396 / 1,588 | 3,592 / 4,531 | 9,814 | 55, 2,833 |
| A region hangs: followers | 5% | 48 / 265 | 127 / 480 | 156 / 504 | 215 / 637 | 1,464 / 2,118 | 2,282 | 0, 0 |
| 0.4.1 | 9% | 226 / 985 | 526 / 1,398 | 622 / 1,412 | 1,082 / 1,819 | Failed | 8,615 | 1,372, 2,196 |
| Followers | 7% | 54 / 313 | 139 / 632 | 158 / 642 | 245 / 773 | 901 / 1,505 | 1,433 | 0, 0 |
| Random values: followers | 6% | 59 / 366 | 160 / 725 | 204 / 781 | 2,502 / 3,764 | Failed | Failed | 10,264, 5,320 |

In calm runs with telemetry, every failed call was at a thin site.

| Aim | By the middle runs | |
|---|---|---|
| Fibre: 0.4 / 0.35 of 0.4.1's | 0.44 / 0.43. The worst pair has 0.65 / 0.51 | Missed |
| Cellular: 160 / 550 | 182 / 637, which is 0.44 / 0.40 | Missed |
| Thin: 1,200 / 2,000, and no failed call from the first second | 1,540 / 2,223, and up to 22 in the warm-up | Missed |
| The oldest slot: 2.5 s | 2.4 s, and 4.5 in one run | Met twice in three |
| A follower: half of a voter's processor time in 0.4.1, and a fifth of its messages | 0.065 of a core for 0.136, and 18 a second for 907 | Met |
| No site sends over 30 Mbit/s | The median voter sends 19, and the busiest 29, 35 and 40 | Missed |
| A region hangs: no failed call, and twice the calm waits | None, and at most 1.5 times at fibre sites | Met |

A voter takes 0.35 of a core. With random values the median voter sends 109 Mbit/s and the busiest 186. A follower on fibre then takes 34, and skips views. A whole view fills a thin link for 3.3 s, so no update there can end in 5.

**The tails are no better than the first version's,** which had 76 / 513 on machines that lost nothing at the median, and 0.53 / 0.61 of 0.4.1's there. Only the ratios compare, and no run has each cure alone.

- **Scans.** The median poll takes 40 ms, and a late one is hedged at about 80. We take the p99 for polls that met a starved hub or gateway, but these runs had no log.
- **Acknowledgments.** With rounds of 170 ms, one that misses nothing takes up to 170 + 31 + 155 ms. So 0.35 needs shorter rounds, and under 1% of misses. The wave takes 85 ms to become a cut, where its hops and signatures need 45.
- **The busiest voters** were not traced. A feeder keeps every follower that skips or will not move, beyond its budget. And the budget of 20 Mbit/s leaves out a voter's own 8.

## 600 sites on one machine

31 voters and 569 followers on 32 cores, with `scripts/bench/local PROGRAM 31 --followers 569 --values telemetry --warmup 8 --duration 10`. The builds had thin LTO and the log of messages.

| One run each | Failed calls of 150,000 | A round, ms |
|---|---|---|
| Before the changes below | 128,945 and 69,687 | 740 and 850 |
| Waves of 3 MB a second | 40,669 | 860 |
| That, and the allocator keeps its memory | 135,017 | 1,080 |
| Gateways aim at enough turns, but hubs still gather | 128,826 and 14,815 | 620 and 760 |
| That, with waves of 2.5 and 1.5 MB a second | 108,040 and 119,803 | 970 and 1,080 |

That is far worse than [the first version](followers.md#on-one-machine). Slower rounds do not help, since most of the cost does not follow them: the HTTP servers took 31% of the machine, and the load 20%.

- **Hubs dropped most polls.** A full voter gathers polls for up to 200 ms, and a question has room for 96 guests. About 650 of 2,850 polls a second were answered.
  Guests' polls are now gathered for no longer than the followers need to fill a question. We first changed only the gateways, and hubs passed those polls on to their own rare turns.
- **Unanswered polls made work.** Each follower hedged about two polls and dialled three voters a second.
- **Scans that overlap each get every value,** and each view that passes while they wait. We took that for a second cause, and tried sending no values ahead after a scan of over 300 ms.

With the cure at the hubs too, in this order on one fresh machine. Waits are the followers', and every history passed.

| | Scan p50 / p99 | Acknowledgment p50 / p99 | A round | Failed calls: measured, warm-up |
|---|---|---|---|---|
| Nothing ahead in slow spells, with 469 followers | 3,522 / failed | 5,040 / failed | 420 | 52,869, 63,682 |
| Nothing ahead in slow spells | 83 / 334 | 996 / 1,698 | 530 | 0, 63 |
| **As it stands** | 139 / 510 | 1,363 / 2,182 | 660 | 0, 0 |
| Nothing ahead in slow spells | 111 / 437 | 1,219 / 1,962 | 620 | 0, 282 |
| **As it stands** | 102 / 361 | 1,069 / 1,548 | 550 | 0, 0 |
| Nothing ahead in slow spells | 80 / 303 | 907 / 1,579 | 490 | 0, 0 |

**So a full machine now makes about two rounds a second, and answers every call.** Holding values back gained nothing beyond the noise, and was taken out again.

- **The first run failed, with fewer sites.** Inside the nodes its scans had a p99 of 175 ms, so the time went between them and the load, which was 387 ms late. We suspect the first touch of a fresh machine's memory, and did not trace it.
  The first runs of the two earlier series were among their worst too.
- **Each follower still dials 2 to 3 voters a second** there, and moves about once in 8 s. That is the next waste to remove.
- etcd was not run in turn. Its earlier figures are in [alternatives.md](../docs/alternatives.md).
