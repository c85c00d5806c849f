# 100,000 homes beside 600 sites, profiled

## The questions for the fleet

One machine cannot run 121 voters, 479 followers and 100,000 homes that each make every check. A smaller model lacks a voter's two shared cores, its links, and the batches that are stored as shards.

1. Where does a voter's time go under the homes' load, in their admission, and after all voters restart?
2. What do the cures gain there, in turn with 0.5.0? And does the final build meet the aims for calm, empty disks, blackouts and liars on the same machines?

## Method

The mixed fleet of [the manual](../docs/performance.md) ran on three sets of 150 machines. The homes had 80 further cores: ten machines in the first two sets, and forty in the third. They wait 60 s under load before anything is counted.
Only the third set ran builds in turn: 0.5.0 first, and then f4e8e3bf, called "final" here. **Each figure is one run.** Only 0.5.0 had link-time optimization, and the others had frame pointers. Each build used its own client.

## Where a voter's time went

On the first set, a voter took 0.60 of a core under the homes' load: 0.24 for rounds, 0.17 for bulk work, 0.08 for reads and 0.04 for the gateway.

| Cause | Share | Cure |
|---|---|---|
| Light sites' signatures were checked under the core's lock | A fifth of a voter, and 37% of its locked work | A thread checks them ahead. The rounds' thread fell from 0.24 to 0.14, and the total only to 0.58 |
| A vote joined and hashed what its draft just had | 5% | It takes over the draft's join |
| After a restart, a rebuild searched all entries, and fetched views that its records had | 16%, and one voter supplied 122 MB | [Mended](bugs/rebuild-fetches-old-checkpoints.md) |
| Followers reset their clients' connections | A third of thin links' updates | [Mended](bugs/few-slots-charged-as-all.md) |
| After a restart, a voter derives a key for each home | 18 to 37% for the first seconds | **None** |
| Followers' signatures | A tenth | None |

We first blamed the feed for the thin links' failures, and had a follower's upstream keep more views. That has a test, but changed nothing here.

## What lost

- **Slowing a crowd whose dials are lost.** After the restart on the first two sets, three of the ten machines of homes never returned. Each had 10,000 homes behind one tunnel, and drowned in their dials: 620,000 connections opened, and 3 million repeated first packets. A longer wait only took 7,000 dials a second to 4,000, since each home's first burst of about 26 is most of them. A tighter cap would slow the search behind NAT. The third set has smaller machines, which avoids this and **does not cure it**.
- **Pausing the derivation of keys while a voter is strained.** Its share stayed the same.

## The homes, on the third set

| | Aim | 0.5.0 | Final |
|---|---|---|---|
| The admission's 37 changes, s | | 440 | **473** |
| Failed calls in it: voters, fibre followers | None | 903, 660 | **335,** 0 |
| The same: cellular, thin | | 852, 26,971 | 14, 4,309 |
| A follower's peak by then, MiB: median, most | | 63, 80 | **167, 225** |
| Failed calls in the load's first minute: sites, homes | None | 249,129, 214,144 | **66,292, 70,558** |
| In the next 25 s, failed scans / updates: fibre | None | 10% / 15% | **1.1% / 1.6%** |
| The same: cellular; thin | None | 2% / 6%; 8% / 27% | None; 0 / 0.1% |
| The same: homes | None | 58% / 27% | **12 of 116,569 calls** |
| Medians on fibre, ms | 1.5 times calm, which is 42 / 290 | 170 / 2,300 | 52 / **620** |
| Homes' p99s, ms | 500 / 2,000 | Fail | **572 / 2,431** |
| A voter's peak, MiB: median, most | 256 | 324, 433 | **381, 561** |
| All voters restart: most updates are saved after, s | 10 | None in 62 | 9, then most fail again until **18** |
| The homes' failures are under 2.5% after, and under 0.1% after, s | 60 | Never | 21, 45 |

The sites' load covered only the first 19 changes of 0.5.0's admission, and 25 of the final build's. The median machine lost 11% of its time beside 0.5.0's homes and 4% beside the final build's, which **favours the final build**.
The earlier sets agree in kind. With the first set's build, fibre failed under 1% after the first minute, thin links failed 30% of updates, and updates returned 15 to 20 s after a restart. So most of the gain over 0.5.0 came before these cures.

The homes are now served, but **both aims are missed**:

- **The load's first minute.** Rounds take about 0.8 s while the homes connect and write for the first time. We cured nothing there but the signatures.
- **The sites' failures** were nearly all at voters, which failed 4% of their scans and 6% of their updates. Followers failed 16 calls. They were on 23 of 150 machines, which include all eight that had two voters on their two cores. Most of the rest lost a fifth to a half of their time. About 1% still failed a minute after the restart. A voter still takes 0.62 of a core, against 0.67.
- **The admission.** The voters that failed calls were on seven machines, which lost 27 to 45% of their time. Thin followers' updates fail at 2% throughout.
- **The restart.** Each voter derives 100,000 keys, at about 55 µs each, and shakes hands with its homes, while rounds begin. We take that for the second dip, from the second set's profile.
- **Memory has grown, and is not traced.** A follower's peak in an admission is past the 128 MiB that the manual gave, and was so before these cures. On an earlier set it settled at about 92. Among four voters with a light load, a follower peaked at only 61 MiB in such an admission, so the cause needs more.

Each machine's history passed alone with both builds. The final build's also passed in two groups, the sites' and the homes', at a slack of 100 ms. The groups were **not checked against each other**: the sites' generators had read the roster just before its last change.

## The other aims, on the third set

Pairs are scan / acknowledgment p99, in ms. Fibre is without the tenth of the machines that lost most time.

| 121 vote | Median steal | Fibre | Pooled fibre | Cellular | Thin | Failed: fibre, cellular, thin |
|---|---|---|---|---|---|---|
| Calm, 0.5.0 | 3% | 85 / 442 | 141 / 510 | 226 / 688 | 1,433 / 2,302 | None |
| Calm, final | 7% | **96 / 481** | 162 / 580 | 241 / 750 | **1,921 / 2,652** | None |
| 40 voters and 100 followers lie, 0.5.0 | 10% | 2,392 / 2,443 | 2,293 / 2,454 | 1,918 / 3,611 | 3,688 / fails | 39, 100, 328 |
| The same, final | 11% | 409 / 2,353 | 494 / 2,365 | 751 / 2,664 | 2,642 / fails | **20, 24, 169** |

- **Calm: missed.** The aim was 0.6 / 0.75 of 0.5.0's. The final build was slower in this pair, with twice the steal, and its acknowledgments' median was 288 against 250. Thin followers' tails are still a third longer for scans. We did not trace either.
- **Liars: missed.** The aims were twice calm, no failed call on fibre or cellular links, and under 1% on thin ones, where about 2% failed. Updates take three times as long as in the calm at the median. The liars were 0.5.0's, on 39 machines of their own, but for one liar among correct sites and one correct voter among liars.

With all 600 voting, all were killed at second 5 and started at 8, a region could not send from 36 to 46, and 199 voters started on empty disks at 62.

| | Aim | 0.5.0 | Final |
|---|---|---|---|
| Failed calls as the load begins | None | 755 | **200,** all on thin links |
| After the blackout, the last call that failed began, in s from the start: fibre, cellular, thin | 10 | 8, 11, over 28 | **11, 18, 13** |
| The same after the healing, on any link | 2 | 9 | **8.** Only 10 calls failed past the first 3 s, all cellular |
| Empty disks: no update is saved for, s | 8 | 22 | **13,** and the rate is steady after 18 |

All three are **missed**, as in [the earlier runs](limits-on-600-sites.md#600-vote), which name the stages. We attempted no further cure. After the blackout, fibre and cellular sites came back later than with 0.5.0.

## Clocks

Two of the final build's histories, calm and among liars, **failed the check across machines** at the usual slack of 50 ms. The cases that it listed all involved one machine, with gaps of 51 to 56 ms.
Measured ten minutes later, that machine's clock was 62 ms behind a neighbour's, and another's was 72 ahead. At 70 ms the calm run still failed in four cases. At 100 ms all six histories of this section pass, so an order that was wrong by less would not have been seen.
Measure the clocks of a fleet that is older than a few minutes.
