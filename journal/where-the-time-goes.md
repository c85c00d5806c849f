# Where the time goes

**Finding.** With 121 voters and 479 followers, typical scans and acknowledgments at fibre sites take 1.7 and 2.1 times the least that the hardware needs, and their p99s 3.2 and 2.7 times. With 600 voters all four take 2.8 to 5.6 times it.
Sending and the disk take 2 to 3% of a round. Voters mostly wait for the last entries, for each other and for a core.

Times are in ms. These runs have [the mixed fleet](../docs/performance.md#method) at full size: 600 sites on 150 machines of two cores, with telemetry. The build is 5edd57a4 with a trace, optimized as a release is.

## The questions for the fleet

One machine cannot run 600 sites at the full rates, and has neither real links nor other tenants. So these take all 150 machines.

1. When do half, 90% and the last of the sites finish each phase of a round and of a scan, what are they doing until then, and why are the last ones last?
2. What gives way first under higher rates, random or larger values, and more sites?
3. Do bundles as datagrams, and thin voters that follow, hold for over 90 s on real links?

**Method.** Each node logs the end of each phase with the wall clock. It adds what its threads have spent on a core, queued for one (both from `schedstat`), in calls that send, and waiting for the disk. The rest is waiting for others.
[`scripts/bench/phases.py`](../docs/dev/benchmarking.md#where-the-time-goes) makes the tables. Each layout ran twice for 15 s, after 8 of warm-up, and the phases are the worse run's. The median machine lost 1 to 2% of its time to other tenants, and the worst 36 to 43%.

- Clocks were set by one machine, to a few ms. Time in a queue includes the wake-up of a virtual core, and a voter's two threads for rounds are added up.
- Four sites share a machine with their load and a tunnel, which a real site would not. A follower's sending is not timed apart, and is 0.1 Mbit/s.

## Beside the limit

| Median / p99, two runs | The limit | 600 voters | The worse, in limits | 121 and 479 | The worse, in limits |
|---|---|---|---|---|---|
| A scan on fibre | 22, or 24 at a follower | 61 / 124, 60 / 119 | 2.8 / 5.6 | 40 / 75, 41 / 77 | 1.7 / 3.2 |
| On a cellular link | 82, or 84 | 123 / 289, 121 / 307 | 1.5 / 3.7 | 99 / 162, 100 / 135 | 1.2 / 1.9 |
| On a thin link | 172, or 174 | 612 / 3,020, 588 / 1,359 | 3.6 / 18 | 602 / 1,271, 616 / 1,327 | 3.5 / 7.6 |
| An acknowledgment on fibre | 135 / 180 | 447 / 804, 456 / 680 | 3.4 / 4.5 | 282 / 482, 247 / 407 | 2.1 / 2.7 |
| On a cellular link | 195 / 240 | 529 / 1,019, 524 / 1,009 | 2.7 / 4.2 | 359 / 606, 323 / 536 | 1.8 / 2.5 |
| On a thin link | 285 / 330 | 1,544 / 4,177, 1,575 / failed | 5.5 / failed | 1,129 / 1,957, 1,107 / 1,986 | 4.0 / 6.0 |

**How the limit was counted.** It gives every site a free core and every link its bare delay.

- **A scan** must hear from a quorum after it began, and no region holds one. That is one round trip of 20, and the 2 that the client's request and answer took. A follower adds a hop to its gateway and back.
- **An entry** crosses between regions six times: itself, the cut, the vouch, the seal, the vote and the certificate, which is 60. Its two syncs took 5. The computing that must come one step after another took 25: coding at the cutter and at a voter,
  and making and checking the seal and the certificate. That is 90.
- **An update** first waits for the next wave. With rounds of 90 back to back, that is half a round at the median and a whole one at p99. [Overlapping rounds lost](waves-in-flight.md), so we count this protocol's limit and not any protocol's.
- **Slow links** add their 60 or 150. A thin link's limit leaves out its bytes: the changes of a second are about 3 Mbit, so a thin site cannot get every view.

## The phases of a round

These count from when the round before had its certificate. Each is the median round's, of 45 and 84. An entry that was signed for the round may be older than that.

| When so many of the sites had finished | 600 voters: half | 90% | Last | Last on fibre | 121 and 479: half | 90% | Last | Last on fibre |
|---|---|---|---|---|---|---|---|---|
| A voter's entry is signed | 76 | 83 | 105 | 105 | 26 | 29 | 39 | 39 |
| A follower's | | | | | −6 | 11 | 28 | 28 |
| It is at the cutter | 110 | 144 | 266 | 199 | 49 | 63 | 103 | 99 |
| *The cut leaves* | 167 | | | | 106 | | | |
| A voter has the cut | 181 | 187 | 258 | 231 | 118 | 121 | 133 | 133 |
| It has the whole wave | 194 | 218 | 264 | 251 | 119 | 124 | 137 | 137 |
| That is on disk, and it vouches | 209 | 234 | 361 | 351 | 128 | 141 | 184 | 184 |
| *The seal is made* | 243 | | | | 146 | | | |
| A voter has checked it | 280 | 297 | 392 | 376 | 158 | 166 | 188 | 188 |
| That is on disk, and it votes | 284 | 301 | 381 | 361 | 161 | 168 | 183 | 183 |
| *The certificate is made* | **316** | | | | **175** | | | |
| A voter has the new view | 338 | 353 | 1,227 | 425 | 184 | 191 | 225 | 225 |
| A follower has been fed the draft | | | | | 144 | 169 | 829 | 199 |
| And the certificate | | | | | 191 | 202 | 831 | 236 |
| Its client has the acknowledgment | 340 | 367 | 1,000 | 908 | 193 | 203 | 830 | 240 |

A site that is overtaken skips a phase, so a later phase's last may be earlier. The long tail, from 90% to the last, is 35 to 125 on fibre. The longest rounds took 392 and 233.

## What they did until then

These are means for a site on fibre, over the first 90% to get each view.

| On the way to | Computing | Sending | Queued for a core | On disk | Waiting | For what |
|---|---|---|---|---|---|---|
| **600 voters:** its entry | 1.7 | 0 | 4 | | 41 | The rest between rounds, in which cellular owners' entries travel |
| The cut | 11.4 | 1.2 | **58** | | 40 | Rows, relays and the cutter |
| The whole wave | 1.2 | 0 | 3 | | 10 | A late relay |
| Its vouch | 4.1 | 0 | 8 | 2.1 | 0 | |
| The checked seal | 8.6 | 0.1 | 19 | | 48 | The 400th vouch, and two crossings |
| Its vote | 0.4 | 0 | 1 | 2.4 | 1 | |
| The view | 2.8 | 0.1 | 7 | | 43 | The 400th vote, and two crossings |
| **A round** | **9%** | **0.5%** | **32%** | **1.4%** | **57%** | |
| **121 voters:** its entry | 1.3 | 0 | 2 | | 11 | The rest between rounds |
| The cut | **26.1** | 0.5 | 15 | | **50** | The cutter, which waits for the last entries. The computing is mostly followers' signatures |
| The whole wave, and its vouch | 5.3 | 0 | 3 | 3.2 | 1 | |
| The checked seal | 4.1 | 0.1 | 3 | | 24 | The 81st vouch, and two crossings |
| Its vote, and the view | 2.8 | 0.1 | 2 | 1.7 | 19 | The 81st vote, and two crossings |
| **A round** | **23%** | **0.4%** | **14%** | **2.8%** | **60%** | |
| **A follower's round** | **4%** | | **5%** | | **90%** | The voters |

From its own entry to its cut, the cutter among 600 computes for 16, is queued for 57 and waits for 20. Among 121 that is 29, 21 and 27, and in the better run 16, 11 and 29.

| Cores at the median fibre machine, of 2 | Rounds and values | Polls | Feeds | HTTP and the load | The tunnel and the rest of the system | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| 600 voters | 0.39 | 0.17 | | 0.11 | 0.50 | 0.05 | 0.75 |
| 121 and 479 | 0.36, with followers' polls | 0.06 | 0.04 | 0.12 | 0.37 | 0.02 | 1.00 |

So machines are a third to a half idle, and yet voters queue for a core. All four sites of a machine, and its tunnel, have their part of a wave at the same moment.

## Single requests

Each phase has when half, 90% and the last of the calls had finished it, and then how long it took in a typical call and in the slowest 1%. These are at fibre sites.

| | 600 voters: half, 90%, last | Typical | Slowest 1% | 121 and 479: half, 90%, last | Typical | Slowest 1% |
|---|---|---|---|---|---|---|
| **A scan** is sent | 1, 2, 52 | 2 | 5 | 1, 2, 58 | 1 | 5 |
| It has been queued, and its poll leaves | 2, 5, 656 | 1 | 60 | 2, 5, 214 | 1 | 9 |
| The poll has a quorum | 57, 83, 787 | **56** | **119** | 39, 48, 250 | **36** | **74** |
| The view is there | 59, 85, 788 | 1 | 16 | 39, 48, 334 | 0 | 6 |
| The client has the answer | 61, 87, 793 | 2 | 9 | 40, 50, 337 | 1 | 5 |
| **An update** is signed | 168, 300, 1,346 | 169 | **558** | 94, 168, 713 | 95 | **291** |
| Its view is there | 442, 580, 1,605 | 274 | 333 | 281, 369, 877 | 186 | 236 |
| The client has the acknowledgment | 446, 584, 1,607 | 3 | 8 | 283, 370, 878 | 2 | 3 |

| A scan's thread in the node | Computing | Sending | Queued for a core | Waiting for the poll's answers |
|---|---|---|---|---|
| 600 voters, up to the 90% | 2.5 | 0.4 | 9 | 45 |
| The slowest 1% | 6.5 | 1.3 | 54 | 125 |
| 121 and 479, up to the 90% | 1.8 | 0.1 | 3 | 32 |
| The slowest 1% | 5.6 | 0.1 | 22 | 53 |

A scan never touches the disk. At a thin follower, a typical one takes 217 for its poll and **377 for its view,** which is behind others on a link that is five sixths full. Cellular scans are their polls.

## Why the last ones were last

| The last | 600 voters | 121 and 479 |
|---|---|---|
| Tenth to get a view | **Their links:** 43% are thin and 22% cellular, which are 5% and 20% of the sites | The same: of followers, 29% and 28% |
| Tenth of those on fibre | **A slower machine.** They queue for 152 and not 101, and compute 33 for 30. 31% are on the tenth of machines with most steal | The same: voters queue for 59 and not 24, and 32% are on that tenth |
| 1% of a cut's entries | 52% are cellular and 6% thin. The rest waited for a relay | 68% are on fibre. The same few followers are last round after round, 60 to 200 after they signed |
| 1% of scans on fibre | Half are on that tenth, and half on just five machines. They queue for 45 more, and wait 80 more for others | Half are on that tenth, and 29% poll through a gateway on it |
| 1% of updates on fibre | **They missed a wave:** the entry that carried them was signed over a round after they came. A third are on that tenth | The same, and 22% are on it |

More work is no cause, and there was no fault.

## What stands in the way of twice the limit

| Gap | Measured | What would close it |
|---|---|---|
| 600 voters' rounds take 316 for 90 | 101 queued for a core, around 30 of computing. A rest of 57. The cut leaves 57 after half the entries are there | A core for each site, or fewer voters. Each ms of a voter's computing costs four here |
| Their scans take 60 for 22 | The poll is 56. It needs all eight blocks, so it waits for [the latest of eight hubs' turns and questions](polls-on-uneven-machines.md#the-roofline) | More hubs, whose packets [lost](mixed-fleet-waves-and-polls.md#eight-trials), or fewer voters |
| Followers' rounds take 175 for 90 | The cut leaves 43 after 90% of the entries are there, and 26 pass before the wave. From the cut on, it takes 69 where 50 are due | Leaving the last entries out, which [costs each a round](quicker-followers.md#what-each-switch-gave), and so the p99 |
| Their scans' p99 is 75 for 24 | The slowest 1% are queued for a core for 22, and their polls meet a paused gateway | Machines without other tenants. On quieter ones the p99 [was 52](quicker-followers.md#in-turn-with-041) |
| Thin sites | Their links carry 2.5 to 2.8 Mbit/s of 3 | Fewer bytes: scan chosen slots, or change fewer fields |

## Pushed to the limits

One run of 10 s each, after 8 of warm-up, on the same machines. **Every history passed:** overload cost time and failed calls, and never a wrong answer. Pairs are scan / acknowledgment p99 at the fibre sites, pooled.

| 121 voters, and the rest follow | Medians | p99s | Failed on fibre, cellular, thin | Idle cores | What gives way first |
|---|---|---|---|---|---|
| Twice the rates | 63 / 312 | 209 / 619 | None, and 20 thin in the warm-up | 0.75 | **The fleet's allowance of 4,500 followers' polls a second.** Their median scan takes 88, and a voter's still 41 |
| Four times | 88 / 399 | 2,202 / 1,254 | 59, 0, 0 | 0.56 | The most stolen machines. Without that tenth it is 343 / 876, and none fails |
| Eight times the updates | 45 / 335 | 177 / 744 | None | 0.64 | Nothing yet. A wave carries only a slot's newest value |
| Random values | 56 / 408 | 140 / 745 | 0, 0, nearly all | 0.65 | Thin links. Cellular ones are full too, and wait 2 / 3 s |
| Values of 8 KB | 38 / 573 | 119 / 951 | 0, 0, 4,044 | 1.08 | Thin links. Rounds slow down with machines half idle, as the waves' pace demands |
| Values of 32 KB | 126 / failed | 4,186 / failed | **Two thirds of the updates** | 0.34 | Rounds. A whole wave is 20 MB, and a machine moves 170 Mbit/s each way with its cores nearly full |
| 1,200 sites, eight to a machine | 71 / 684 | 3,682 / 2,330 | 616, 675, 10,106 | 0.44 | Thin links, which eight now share, and the busiest machines |

| All vote | Medians | p99s | Failed on fibre, cellular, thin | Idle cores | What gives way first |
|---|---|---|---|---|---|
| Twice the rates | 81 / 625 | 239 / 1,019 | None, and 3,507 thin in the warm-up | 0.62 | Thin voters, at the load's start |
| Four times | 142 / 795 | 2,019 / 1,663 | 12, 0, 2 | 0.56 | Polls are spaced, so a scan is queued for 51. Without the most stolen tenth it is 291 / 1,313 |
| Random values | 134 / 1,004 | 344 / 1,827 | 0, 93, nearly all | 0.44 | Thin links, and then the cores of cellular machines |
| Values of 8 KB | 136 / 1,321 | Failed / 3,647 | 354, 16, 5,067 | 0.52 | **The load's start.** 38,423 calls failed on fibre in the warm-up, when every slot got its first value |
| 900 sites, six to a machine | 236 / 1,229 | 661 / 2,506 | 190, 692, 4,174 | 0.42 | Cores. 8,286 failed on fibre in the warm-up |
| 1,200 sites | 1,122 / failed | Failed | **Three fifths of the updates** | 0.11 | Cores. Scans saw 8 views in 18 s |

Rates are the easy direction, since polls and waves are shared. **Bytes are the hard one,** first on thin links and then at a load's start, and cores come next when all vote. Followers move each of those limits out.

## 600 voters for 100 s

Fibre sites had 120 / 721 and cellular ones 190 / 969, and none of their calls failed. So bundles as datagrams hold, past the minute after which idle connections close.

**The thin voters did not hold.** 26 of the 28 went back to the rounds, 25 s or more after they had left. For some seconds after each return, calls failed at that machine. So 1,938 of their 70,000 calls failed after the warm-up, and 1,227 in it.
In everyone's scans the oldest slot's age was 3.7 s at the median and 9.1 at p99. And **a voter that follows wrote 3.3 MB a second to disk,** where one that votes writes 0.25. Both [were fixed](results-of-0.5.md#every-run-on-the-mixed-fleet) for the release.
