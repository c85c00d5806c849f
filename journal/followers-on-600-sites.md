# Followers on 600 real sites

**Decision.** A follower signs before the certificate where the next wave follows it closely, and keeps each view ready for its next poll. The waves keep their pace, and the cutter its wait.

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
