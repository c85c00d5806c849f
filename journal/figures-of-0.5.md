# More figures of 0.5.0

These stood in the manual's page on performance, whose [method](../docs/performance.md#method) they follow. They were not taken again after the fixes. The manual keeps those in which calls failed.
Times are in milliseconds, and pairs are scan / acknowledgment.

## The mixed fleet

| 600 vote, in one run | Fibre: p99s | Cellular | Thin | Failed calls |
|---|---|---|---|---|
| For 80 s | 125 / 679 | 212 / 879 | 1,441 / 2,399 | **440 on thin links** in the warm-up, and none after it |
| Slow sites are side by side in the roster | 157 / 694 | 319 / 975 | 1,444 / 2,473 | **358,** likewise |

### Faults and liars

|  | Fibre: medians | p99s | The worst run | Cellular | Thin | Failed calls on each |
|---|---|---|---|---|---|---|
| A region hangs: 600 vote | 104 / 563 | 179 / 973 | 183 / 1,023 | 420 / 1,346 | 1,802 / 3,022 | None |
| 121 vote | 44 / 218 | 101 / 386 | 119 / 446 | 168 / 491 | 991 / 1,440 | None |
| 600 vote in 0.4.1 | 208 / 842 | 446 / 1,161 | 489 / 1,411 | 939 / 1,476 | Failed | None; None; 184 to 1,374 |
| 40 of 121 voters lie, and 100 followers are hostile | 171 / 943 | 2,826 / 2,543 | 3,447 / 3,335 | Failed | Failed | **128 to 194; 793 to 2,237; 1,422 to 1,945** |

Failed calls are those after the fault began. The liars run on the fleet's own machines, so a hostile follower also fills the line or the processors of three correct sites.

### More load

These are single runs of 10 s, on fibre. All but the row of random values with followers are from shortly before the release. [The journal](where-the-time-goes.md#pushed-to-the-limits) says what gives way in each.

| p99s | 600 vote | 121 vote | Failed calls after the warm-up |
|---|---|---|---|
| Twice the rates | 239 / 1,019 | 209 / 619 | None |
| Four times | 2,019 / 1,663 | 2,202 / 1,254 | Under 60, at the most starved machines |
| Random values | 344 / 1,827 | 260 / 758 | **Nearly all on thin links,** and under 100 on cellular ones, which wait 2 to 4 s |
| Values of 8 KB | Failed / 3,647 | 119 / 951 | **Most on thin links.** When all vote, 354 on fibre too, and **38,000 in the warm-up** |
| Values of 32 KB | Not run | Failed | **Two thirds of the updates** |
| 1,200 sites on the same machines | Failed | 3,682 / 2,330 | **Three fifths of the updates** when all vote. Otherwise most on thin links, and under 1% of the rest |

The even fleet is the mixed fleet with every site on fibre, random values, and packets of up to 60,000 bytes.

## The even fleet

All 600 vote. These machines were busy: the median one lost 3 to 11% of its time, and the worst about 60%. On quiet ones, [0.4.0 had p99s of 68 / 374](figures-of-0.4.md).

| | Medians | p99s | Without the tenth of the machines that lost most | Failed calls in each run, with the warm-up |
|---|---|---|---|---|
| Calm | 51 / 433 | 427 / 1,001 | 124 / 717 | **22, 267** and 0 |
| The same in 0.4.1 | 54 / 438 | 534 / 1,033 | 146 / 734 | 0, 191 and 0 |
| 199 voters tell mixed lies | 59 / 678 | 527 / 1,790 | 171 / 1,225 | 0, **153 and 37** |
| The same in 0.4.1 | 59 / 703 | 526 / 1,723 | 144 / 1,284 | 0, 26 and 85 |

With these random values, the median calm voter takes 0.14 of a core and sends 40 Mbit/s. The busiest sends up to 96.

## Homes beside 600 sites

**Beside 600 sites, 100,000 homes are not served.** This is the mixed fleet with 121 voters, and homes that each make every check, on 80 further cores. Each row is one run of a draft of 0.5.0, within the first minutes of the homes' load. No answer was wrong.
The voters' machines had two cores for four sites, and were full. [An earlier run](homes.md#beside-the-600), with a longer warm-up and an earlier draft, failed only 5 of the homes' 145,000 calls, and 0.7% of the sites'.

| | Medians | p99s | Failed calls |
|---|---|---|---|
| Followers on fibre, before the homes | 46 / 265 | 125 / 493 | None |
| The same in one region, beside them | 133 / 3,234 | | **12%** |
| Homes | | | **47%** |
| Homes, while a region hangs | | | **30%** |
| Homes that have just started, among 40 lying gateways | | | **40%** |
| Homes, 100 s after all voters were restarted | | | **Nearly all** |
| Voters, in the 290 s of the homes' admission | 39 / 231 | 308 / 1,585 | **0.4%** |
| Followers meanwhile: on fibre, cellular and thin links | | | **2%, 3% and 46%** |

A total took 113 ms at the median, and a scan of one slot 98. Their p99s were 326 and 283. The median voter took 0.72 of a core and 318 MiB. The highest peak was 207 MiB in the admission, 477 under load, and 542 after the restart. A follower took up to 103. [The journal](homes-at-the-limit.md) has more.
