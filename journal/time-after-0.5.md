# Where the time goes after the fixes of 0.5.0

Times are in ms. The method and the limits are those of [the first tables](where-the-time-goes.md): 600 sites on the mixed fleet, with a trace.

## The questions for the fleet

One machine has neither real links nor other tenants, and cannot run 600 voters at the full rates. So these take all 150 machines.

1. Have the fixes moved the time, and why did thin sites get slower?
2. What does each change for speed gain by itself, where machines are paused at random?
3. How do all of them together compare with 0.5.0, in turn, under even and uneven traffic?

## Before

This is 65c19c4a without link-time optimization, in one run of each layout. The median machine lost 0 to 2% of its time, and the worst 9 to 33%.

| At fibre sites: median / p99 | The limit | 121 vote | In limits | 600 vote | In limits |
|---|---|---|---|---|---|
| A scan | 22 to 24 | 39 / 67 | 1.6 / 2.8 | 60 / 117 | 2.7 / 5.3 |
| An acknowledgment | 135 / 180 | 237 / 411 | 1.8 / 2.3 | 464 / 786 | 3.4 / 4.4 |

| From the last certificate: when half, 90% and the last on fibre had finished | 121 vote | 600 vote |
|---|---|---|
| A voter's entry is signed | 38, 42, 50 | 83, 91, 123 |
| It is at the cutter | 57, 67, 98 | 118, 150, 212 |
| *The cut leaves* | 87 | 181 |
| A voter vouches | 109, 122, 155 | 222, 241, 354 |
| It votes | 143, 150, 165 | 301, 322, 373 |
| *The certificate is made* | **157** | **335** |
| A voter has the view | 166, 171, 190 | 358, 368, 425 |
| A follower has it | 172, 180, 203 | |

| Up to the 90%, on fibre | Computing | Sending | Queued for a core | On disk | Waiting |
|---|---|---|---|---|---|
| A round at a voter among 121 | 39 | 0.6 | 21 | 4 | 92 |
| At a follower | 8 | | 10 | | 138 |
| At a voter among 600 | 32 | 1.5 | 106 | 5 | 195 |
| A scan among 121 | 2.0 | 0.1 | 2.8 | | 30 |
| Its slowest 1% | 6.5 | | 19 | | 42 |
| A scan among 600 | 2.6 | 0.4 | 8.4 | | 44 |
| Its slowest 1% | 9.0 | 1.7 | 58 | | 128 |

**Why the last were last.** The slowest scans queue for a core, and wait for others that do. The slowest updates missed a wave: they waited 229 and 542 to be signed, where a typical one waited 84 and 177.
The slowest thin scans waited 536 before their poll left, and 1,454 for their view.

## After

This is 2d224c80 with the trace, without link-time optimization, in one run of each layout on other machines. The median one lost 2% of its time, and the worst 34 to 41%. Later commits mend only stalls and a wrong ban.

| At fibre sites: median / p99 | The limit | 121 vote | In limits | 600 vote | In limits |
|---|---|---|---|---|---|
| A scan | 22 to 24 | 37 / 67 | 1.5 / 2.8 | 54 / 194 | 2.5 / 8.8 |
| An acknowledgment | 135 / 180 | 249 / 404 | 1.8 / 2.2 | 444 / 694 | 3.3 / 3.9 |

| From the last certificate: when half, 90% and the last on fibre had finished | 121 vote | 600 vote |
|---|---|---|
| A voter's entry is signed | 33, 51, 64 | 81, 101, 139 |
| It is at the cutter | 57, 70, 116 | 115, 134, 220 |
| *The cut leaves* | 96 | 178 |
| A voter vouches | 119, 142, 179 | 216, 247, 395 |
| It votes | 150, 169, 190 | 292, 317, 384 |
| *The certificate is made* | **162** | **321** |
| A voter has the view | 175, 194, 235 | 343, 366, 521 |
| A follower has it | 181, 198, 244 | |

| Up to the 90%, on fibre | Computing | Sending | Queued for a core | On disk | Waiting |
|---|---|---|---|---|---|
| A round at a voter among 121 | 39 | 0.6 | 25 | 4 | 94 |
| At a follower, without the thread that unpacks views | 4 | | 5 | | 154 |
| At a voter among 600 | 31 | 1.3 | 103 | 4 | 185 |
| A scan among 121 | 1.3 | 0.1 | 1.9 | | 30 |
| Its slowest 1% | 3.4 | 0.4 | 16 | | 47 |
| A scan among 600 | 2.8 | 0.4 | 8.3 | | 39 |
| Its slowest 1% | 16 | 2.4 | 95 | | 186 |

**Why the last were last.** Their own machines were paused. Among 121, 68% of the slowest scans are on five machines, where it was 30%, and 4% went through a gateway on a much stolen one, where it was 23%. Among 600, 86% are on five machines.
Rounds are as long as before, and so is a voter's computing.

## In turn with 0.5.0

Both are release builds, and each made its own load: three runs of 15 s each, after 8 of warm-up. Every history passed. The median machine lost 1 to 3% of its time, and the worst 28 to 51%. Uneven traffic has `--hot 0.02 --hot-size 4096 --hot-rate 200`, and fibre then leaves out the hot sites.
Pairs are scan / acknowledgment p99, and fibre is without the tenth of the machines that lost most.

| | Fibre | Pooled fibre | Cellular | Thin | Failed calls in all three: measured; in the warm-up |
|---|---|---|---|---|---|
| 121 vote: 0.5.0 | 78 / 419; 71 / 392; 81 / 432 | 88 / 432; 85 / 412; 94 / 447 | 131 / 532; 149 / 542; 139 / 532 | 1,451 / 2,037; 1,473 / 2,332; 1,588 / 2,215 | 0; 0 |
| 121 vote: now | 56 / 360; 53 / 336; 56 / 366 | 67 / 368; 65 / 347; 63 / 378 | 149 / 535; 155 / 547; 138 / 540 | 1,273 / 1,825; 1,369 / 2,056; 1,391 / 2,026 | 0; 0 |
| 121 vote, uneven: 0.5.0 | 69 / 360; 72 / 402; 69 / 339 | 79 / 381; 91 / 439; 76 / 373 | 139 / 529; 208 / 591; 135 / 514 | 1,370 / 2,069; 1,688 / 2,098; 1,204 / 1,888 | 0; 0 |
| 121 vote, uneven: now | 50 / 334; 51 / 344; 50 / 310 | 59 / 345; 63 / 358; 53 / 312 | 159 / 570; 140 / 505; 121 / 495 | 1,199 / 1,845; 1,325 / 1,880; 1,462 / 2,625 | 0; 0 |
| 600 vote: 0.5.0 | 137 / 804; 130 / 647; 128 / 648 | 324 / 903; 203 / 674; 146 / 687 | 279 / 1,063; 388 / 999; 212 / 905 | 2,222 / 3,260; 1,329 / 2,353; 1,224 / 2,249 | 26; 1,803 |
| 600 vote: now | 106 / 758; 97 / 618; 100 / 691 | 130 / 789; 106 / 644; 121 / 712 | 190 / 968; 202 / 887; 204 / 936 | 1,525 / 2,627; 1,868 / 2,926; 1,515 / 2,462 | 0; 1,452 |
| 600 vote, uneven: 0.5.0 | 124 / 662; 115 / 614; 136 / 775 | 166 / 705; 146 / 692; 202 / 809 | 197 / 885; 181 / 873; 192 / 887 | 1,181 / 2,169; 1,406 / 2,372; 1,235 / 2,471 | 0; 3,434 |
| 600 vote, uneven: now | 101 / 589; 110 / 715; 150 / 662 | 122 / 659; 144 / 729; 154 / 664 | 153 / 817; 156 / 883; 195 / 877 | 1,284 / 2,245; 1,175 / 2,233; 1,441 / 2,404 | 0; 1,765 |

| The middle run over 0.5.0's | Aim | Even | Uneven |
|---|---|---|---|
| 121 vote: fibre | 0.6 / 0.75 | **0.72 / 0.86** | **0.72 / 0.93** |
| Cellular | 1 | **1.07 / 1.02** | 1.01 / 0.95 |
| Thin | 1 | 0.93 / 0.91 | 0.97 / 0.91 |
| 600 vote: fibre | 0.7 / 0.7 | **0.77 / 1.07** | **0.89 / 1.00** |
| Cellular | 1 | 0.72 / 0.94 | 0.81 / 0.99 |
| Thin | 1 | **1.15 / 1.12** | 1.04 / 0.95 |

**The aims on fibre are missed.** Scans there gained in all six pairs with 121 voters, and in five with 600. On slow links the two builds' runs overlap, but for two gains under even traffic: cellular scans with 600 voters, and thin ones with 121. So [thin sites' regression](limits-on-600-sites.md#121-vote) has gone, as far as three runs can tell.

## What stands in the way

| Gap | Measured | Tried |
|---|---|---|
| Scans among 121 | The median is 36, of which the poll takes 33 for its 22. So the tail now adds 20, and less than half of that is needed | [Both voters, and a thread for views](polls-through-both-voters.md), gave most of the gain. [The beat, backups and quick hubs](quicker-polls.md) gave 3. Two hubs for a block, shorter turns and earlier reports lost |
| Acknowledgments among 121 | A round takes 160, and an update can wait for a whole one before its own. With no missed wave the p99 would be about 345 | [Gleaning and a learned lead](when-followers-sign.md) cut the misses. [A voter's computing](a-voters-computing.md) hardly fell: batches over parsed keys would need a signature check of our own |
| Both among 600 | A voter is queued for 103 in each round, since four share two cores and have their work at once. One poll in ten meets a vote | A shorter rest, a longer wait at the cutter, and checking a seal's signatures ahead all lost |
| One machine | Each follower hashes every value and checks a pairing in each round | [Its own entry](a-thousand-sites-on-one-machine.md) |
