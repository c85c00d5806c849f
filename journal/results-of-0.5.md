# The aims of 0.5.0, and its results

**Most aims for speed and scale were missed, and those for selling and history were met.** No run gave a wrong answer. In the calm mixed fleet, every class of site waits less than with 0.4.1, and thin sites fail far fewer calls.

Pairs are scan / acknowledgment p99 in ms, by the median of three runs in turn with 0.4.1. "Fibre" leaves out the tenth of the machines that lost most time to other tenants. [The method](../docs/performance.md#method) has the fleets.
The build is 83b679ef unless another is named. The release adds later fixes, such as those to thin voters' connections and to the fetcher, which did not run on 600 sites.

## The questions for the fleet

What does the released code give on 600 sites, in turn with 0.4.1: calm, with a region hung, among liars, and with slow sites side by side? Do thin voters now hold for 90 s? Has the even fleet lost anything?
One machine cannot run 600 sites at the full rates, so these take 150 machines, once with slow links and small packets and once without.

## The aims

| Case | Aim | Result | |
|---|---|---|---|
| **600 vote:** fibre | 0.6 / 0.7 of 0.4.1's | 94 / 579 for 125 / 694, which is 0.75 / 0.83. Pooled, 116 / 804 for 164 / 826. One run had 448 / 1,026 and 397 failed calls | Missed |
| Cellular | 0.6 / 0.6, or about 200 / 900 | 275 / 997 for 1,166 / 2,057, which is 0.24 / 0.48. But 0.4.1's swing widely: against its best run it is 0.70 / 0.75 | Met as a ratio only |
| Thin | No call fails from the load's first second. 1,200 / 2,000 | 316 to 736 fail in the warm-up, and none after it, in 80 s either. 1,235 / 2,337 | Missed |
| The oldest slot in a scan | 2.5 s | 1.9 s, but 8.9 in the run with failures, and 3.0 over 80 s | Met twice in three |
| A region hangs | No call fails. Fibre, pooled: 0.45 / 0.7 | None fails once it hangs. 179 / 973 for 446 / 1,161, which is 0.40 / 0.84 | Missed by acknowledgments |
| The even fleet, calm and among 199 liars | 1.05 of 0.4.1's | Calm, 0.85 / 0.98, or 0.80 / 0.97 pooled. Among liars, **1.19** / 0.95, or 1.00 / 1.04 pooled. Runs differ by far more than 5%. A calm voter takes 11% more processor time | Met, but for scans among liars |
| 100 voters on one machine | The same | 1.01 / 0.98 | Met |
| **121 vote:** fibre | 0.4 / 0.35 of 0.4.1's 600 voters | 79 / 405, which is 0.63 / 0.58. Pooled, 109 / 446. The worst run had 110 / 499 | Missed |
| Cellular | 160 / 550 | 250 / 636. The best run had 152 / 514 | Missed |
| Thin | No call fails. 1,200 / 2,000 | None fails. 1,232 / 1,897, and 1,471 / 2,303 at worst | Narrowly missed |
| A follower's costs | Half of a voter's processor time in 0.4.1, and a fifth of its messages | 0.066 of a core for 0.134, and 19 a second for 868 | Met |
| The busiest site | 30 Mbit/s | 29.7. With random values, 169 | Met with telemetry |
| A region hangs | No call fails. Twice calm | None fails, and the medians of the p99s are under calm's | Met |
| 40 voters and 100 followers lie | The same | 2,826 / 2,543 on fibre, pooled. 0.2% of the calls fail there, up to 9% on cellular links, and a third on thin ones | **Missed widely** |
| 600 sites on one machine, of which 31 vote | No call fails | 302 / 1,481, where etcd fails. But [one run in six](one-machine-in-0.5.md) failed four fifths of its calls. At 500 it has 178 / 979, and etcd 167 / 99 | Missed |
| **Overload:** half the processor time | Calls end within their timeout, and at most 1% fail | None fails | Met |
| f are dead, and two more get 2% of a core | The same | 1.5 to 9.4% fail, against 13 to 36% | Missed |
| **100,000 homes** beside the 600, with [a draft](homes-at-the-limit.md#the-aims) | No call fails. The 600 within 1.5 times calm. Homes: 500 / 2,000 | 47% of the homes' calls fail, and 12% of the followers' | **Missed widely** |
| Their costs | A voter: 256 MiB and 70 GB a day. A home: 48 MiB | 318 MiB at the median and 542 at most. 70 GB in an earlier run. 53 to 58 MiB | Missed |
| Their admission | 10 minutes, and no update delayed by over 1 s | 290 s. Voters' p99 was 1,585, and calls failed | Missed by the delay |
| A total over all of them | A scan of one slot, plus 20 ms | 15 more at the median, and 43 at p99 | Met at the median |
| **A day's bid** on two lines, with [a draft](bids.md#figures) | 1.2 times one reservation. One rival always wins | 1.1 times. One won each of 120 races | Met |
| The main job beside two days of bids | 1.1 times its bytes, writes and p99s | 1.01, 1.00 and 1.07 / 1.01, among 100 voters on one machine. Single pairs' scans had up to 1.12 | Met at the median |
| **An archive** of 600 sites, with [a draft](archive.md#size) | A view a second in 20 GB a day. Each sale's view or its neighbours. Any view in 200 ms | 14.3 GB, or 16.9 with a new value in every second. Every sale. 62 ms, among an hour's views and among 45,000 made-up ones. A sale in every round takes 70 GB | Met |

[Where the time goes](where-the-time-goes.md#what-stands-in-the-way-of-twice-the-limit) says what stands in the way. No large change to calm rounds or polls came after that trace, so it was not taken again.

## Every run on the mixed fleet

They are in their order, and each has 10 s after 8 of warm-up. "Steal" is the median machine's. Every history passed. Recordings were fetched during the start and the warm-up of four runs.

| Run | Steal | Fibre: medians | Fibre | Fibre, pooled | Cellular | Thin | Oldest slot | Failed on fibre, cellular, thin | In the warm-up |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.1 | 3% | 57 / 431 | 119 / 693 | 138 / 755 | 1,624 / 2,057 | 3,717 / 4,725 | 8,405 | 0, 2, 52 | 0, 131, 2,205 |
| 600 vote | 2% | 51 / 367 | 93 / 534 | 103 / 555 | 275 / 997 | 1,888 / 2,805 | 1,853 | 0, 0, 0 | 0, 0, 620 |
| 121 vote | 2% | 38 / 231 | 66 / 391 | 74 / 399 | 152 / 514 | 1,232 / 1,787 | 1,498 | 0, 0, 0 | 0, 0, 0 |
| 0.4.1 | 4% | 63 / 444 | 125 / 754 | 164 / 826 | 1,166 / 2,144 | 3,368 / 4,148 | 8,245 | 0, 0, 1 | 0, 0, 2,179 |
| 600 vote | 3% | 54 / 422 | 94 / 782 | 116 / 804 | 305 / 1,158 | 1,235 / 2,337 | 1,767 | 0, 0, 0 | 0, 0, 316 |
| 121 vote | 5% | 41 / 239 | 79 / 405 | 109 / 446 | 258 / 636 | 1,205 / 1,897 | 2,177 | 0, 0, 0 | 0, 0, 0 |
| 0.4.1 | 6% | 66 / 491 | 144 / 694 | 207 / 863 | 394 / 1,323 | 3,379 / 4,317 | 9,152 | 0, 0, 10 | 0, 0, 2,250 |
| 600 vote | 4% | 56 / 404 | 99 / 579 | 448 / 1,026 | 251 / 896 | 1,181 / 2,194 | 8,880 | 236, 0, 0 | 161, 0, 736 |
| 121 vote | 5% | 47 / 277 | 110 / 499 | 165 / 568 | 250 / 691 | 1,471 / 2,303 | 2,024 | 0, 0, 0 | 0, 0, 0 |
| A region hangs: 0.4.1 | 7% | 209 / 842 | 418 / 1,142 | 446 / 1,161 | 939 / 1,476 | 4,305 / failed | 9,394 | 0, 0, 184 | 0, 0, 1,802 |
| 600 vote | 4% | 104 / 563 | 154 / 892 | 179 / 973 | 381 / 1,224 | 2,072 / 3,366 | 3,049 | 0, 0, 0 | 0, 0, 363 |
| 121 vote | 2% | 46 / 245 | 104 / 417 | 119 / 446 | 185 / 538 | 1,808 / 2,261 | 1,869 | 0, 0, 0 | 0, 0, 0 |
| Liars among 121 | 12% | 156 / 943 | 2,456 / 2,427 | 2,662 / 2,543 | Failed | Failed | 10,077 | 128, 2,237, 1,945 | 0, 9, 85 |
| A region hangs: 0.4.1 | 6% | 208 / 849 | 421 / 1,396 | 489 / 1,411 | 994 / 1,830 | Failed | 9,415 | 0, 0, 1,374 | 0, 0, 1,683 |
| 600 vote | 2% | 103 / 530 | 141 / 859 | 160 / 891 | 420 / 1,346 | 1,640 / 2,690 | 2,953 | 0, 0, 0 | 0, 78, 328 |
| 121 vote | 2% | 42 / 207 | 84 / 344 | 88 / 354 | 168 / 464 | 991 / 1,440 | 1,278 | 0, 0, 0 | 0, 0, 0 |
| Liars among 121 | 9% | 175 / 1,083 | 2,780 / 3,131 | 2,826 / 3,335 | Failed | Failed | 9,737 | 194, 1,035, 1,422 | 7, 7, 32 |
| A region hangs: 0.4.1 | 6% | 202 / 815 | 393 / 1,114 | 402 / 1,117 | 814 / 1,286 | Failed | 12,083 | 0, 0, 834 | 0, 0, 1,974 |
| 600 vote | 4% | 105 / 607 | 146 / 886 | 183 / 1,023 | 591 / 1,358 | 1,802 / 3,022 | 2,288 | 0, 0, 0 | 0, 0, 287 |
| 121 vote | 3% | 44 / 218 | 92 / 366 | 101 / 386 | 165 / 491 | 939 / 1,363 | 1,258 | 0, 0, 0 | 0, 0, 0 |
| Liars among 121 | 8% | 171 / 830 | 3,405 / 2,533 | 3,447 / 2,446 | Failed | Failed | 9,986 | 171, 793, 1,451 | 0, 2, 34 |
| Random values, 121 vote | 6% | 56 / 349 | 128 / 614 | 260 / 758 | 3,041 / 3,940 | Failed | 16,862 | 0, 58, 6,873 | 0, 32, 5,301 |
| Side by side: 0.4.1 | 6% | 60 / 491 | 123 / 703 | 163 / 822 | 950 / 1,828 | 3,442 / 4,324 | 8,634 | 0, 0, 25 | 0, 25, 2,530 |
| 600 vote | 4% | 57 / 413 | 102 / 614 | 157 / 694 | 319 / 975 | 1,444 / 2,473 | 2,312 | 0, 0, 0 | 0, 0, 358 |
| 600 vote for 80 s | 4% | 53 / 383 | 97 / 612 | 125 / 679 | 212 / 879 | 1,441 / 2,399 | 2,951 | 0, 0, 0 | 0, 0, 440 |

- **These machines were busier** than those of [the followers' earlier runs](quicker-followers.md#in-turn-with-041), which had 0.46 / 0.47. Followers' tails follow the steal: 66, 79 and 110 at 2, 5 and 5%.
- **The run of 600 voters that failed calls on fibre** failed them all at one machine, which lost 80% of its time. We did not trace it. In another warm-up, before a hang, 78 failed on cellular links.
- **Thin voters stay away now.** In 80 s each of the 28 left the rounds once and did not return, and wrote 0.02 MB a second.
- **Among liars** the median machine lost 8 to 12%, since the floods fill them. [The shares of followers](followers-shares.md#on-600-sites) has the stages.

## Every run on the even fleet

This is another set of machines, whose worst lost 56 to 61% of its time in every run. Each pair among liars has its own seed. Every history passed.

| Run | Steal | Medians | Without the tenth | Pooled | Oldest slot | Failed | In the warm-up |
|---|---|---|---|---|---|---|---|
| Calm: 0.4.1 | 4% | 49 / 404 | 144 / 683 | 574 / 1,048 | 2,309 | 0 | 0 |
| 0.5.0 | 9% | 56 / 455 | 128 / 743 | 516 / 1,205 | 2,802 | 22 | 0 |
| Calm: 0.4.1 | 8% | 54 / 443 | 146 / 734 | 534 / 1,033 | 5,597 | 0 | 191 |
| 0.5.0 | 3% | 48 / 375 | 90 / 556 | 375 / 886 | 8,580 | 0 | 267 |
| Calm: 0.4.1 | 10% | 57 / 438 | 152 / 759 | 494 / 1,008 | 2,594 | 0 | 0 |
| 0.5.0 | 6% | 51 / 433 | 124 / 717 | 427 / 1,001 | 1,842 | 0 | 0 |
| 199 liars: 0.4.1 | 5% | 56 / 703 | 144 / 1,249 | 513 / 1,505 | 2,647 | 0 | 0 |
| 0.5.0 | 11% | 72 / 827 | 171 / 1,555 | 527 / 1,790 | 3,572 | 0 | 0 |
| 199 liars: 0.4.1 | 6% | 59 / 608 | 132 / 1,284 | 807 / 1,723 | 2,808 | 0 | 26 |
| 0.5.0 | 5% | 57 / 660 | 122 / 1,207 | 704 / 1,871 | 4,873 | 105 | 48 |
| 199 liars: 0.4.1 | 9% | 64 / 783 | 284 / 1,699 | 526 / 1,852 | 4,836 | 82 | 3 |
| 0.5.0 | 6% | 59 / 678 | 276 / 1,225 | 519 / 1,538 | 2,379 | 0 | 37 |
