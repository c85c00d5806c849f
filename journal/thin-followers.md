# Followers on thin links

**Decision.** A follower on a very long link is never asked to move below another. A difference counts its skips in markers, such as JSON's colons, and not in bytes.
The pacing stays as it was, and an entry still goes to one voter.

Pairs are scan / acknowledgment, in ms, on [the mixed fleet](followers-on-600-sites.md) with 121 voters and 479 followers. 28 of those have 3 Mbit/s, and a round trip of 150 ms.

## The problem

Their p99s were [1,736 / 2,747](quicker-followers.md#in-turn-with-041) in the middle run of three, and 1,167 / 1,824 in the best, at the same medians. The aim is 1,200 / 2,000.

## The roofline

This is arithmetic. The link carries 357 KB a second. Each value has 100 fields, of which a share of 1 − e^(−2.1 t) change in t seconds. A changed one has 16.6 bits of news, and took 24.
A view leaves once the last should have passed, so the gap between views settles where it equals their transfer.

| Bits for a changed field | A view of every field | The gap, on a link that is always busy | With a fifth of it idle, as measured |
|---|---|---|---|
| 24 | 184 KB | A round, 150 | About 300 |
| 21, as now | 162 KB | A round | About 170 |
| 17, the least | 130 KB | A round | A round |

A scan waits 190 for its poll, and then for up to two gaps. An update waits for up to three, and 450 on its way and in its round. So the least p99s are about 500 / 900.
**The link is just at the point where views fit.** A late view is a larger one, and so makes the next late too. Each tenth more of bytes or of idle time then adds a quarter or more to the gap.

## Where the time goes

A traced run, before these changes:

| Stage | Typical | In the slowest 1% |
|---|---|---|
| A scan's poll | 217 | 214 |
| **Its wait for a view** | 377 | **1,353** |
| An update, until it is signed, which needs a view | 242 | 903 |
| From then to the view that shows it | 885 | 1,319 |

Those sites computed for 3% of a scan, and received 2.1 to 2.4 Mbit/s of their 3. So the stage is the gap between views, and its tail is a few events: the slowest 1% are 21 scans.

A log of each view showed the events. **A feeder asked a thin follower to move below another whenever that had kept up for a second.** By the end of the handshake, the other had forgotten its base, and sent every value beside the running feed.
That happened two to six times in each run, and each run also had one or two races. With no referrals there were none.

## What each change gave

Runs of 15 s in this order, on one set of machines. Every history passed, and no call failed. The new builds also logged thin followers' views. "Fibre" leaves out the tenth of the machines that lost most time to other tenants.

| | Steal at the median machine | Thin: medians | Thin: p99 | Fibre: p99 |
|---|---|---|---|---|
| Markers | 3% | 596 / 1,046 | 1,614 / 2,313 | 77 / 385 |
| Before (5edd57a4) | 3% | 639 / 1,117 | 1,388 / 2,056 | 67 / 379 |
| Markers, both voters, the lesser sample, shifting | 3% | 516 / 906 | 1,442 / 2,258 | 73 / 369 |
| Markers | 3% | 543 / 991 | 1,210 / 1,824 | 74 / 410 |
| Before | 2% | 579 / 1,041 | 1,414 / 2,139 | 72 / 421 |
| Markers, both voters, no slack, shifting | 3% | 510 / 922 | 1,302 / 1,998 | 81 / 410 |
| Markers, both voters, the lesser sample, shifting | 5% | 536 / 961 | 1,612 / 2,364 | 94 / 445 |
| Markers | 6% | 545 / 994 | 1,373 / 2,103 | 93 / 451 |
| **Markers, and no referrals** | 5% | 527 / 956 | **1,205 / 1,766** | 90 / 425 |
| That, both voters, the lesser sample | 5% | 484 / 894 | 1,258 / 1,923 | 92 / 480 |

The last two rows had `tuning.feed_bytes_per_second` so high that no one was referred. **The rule that spares only very far followers came after these runs,** and has only its test in the simulator.

| Change | Gain | Kept |
|---|---|---|
| No referral beyond a round trip of 100 ms | p99s of 1,205 and 1,258, where six runs had 1,210 to 1,614. Acknowledgments have 1,766 and 1,923, for 1,824 to 2,364 | Yes |
| Skips in markers | Each follower receives 9% less, and thin medians fall by 5 to 7%. No p99 fell, probably since those that keep up more often were referred more often | Yes |
| **Both voters** get a very far follower's entry, in case a packet is lost. A link's rate is judged by **the lesser** of its last two samples, or views leave with **no slack** | Together 3 to 13% of the medians, and nothing of the p99s | No |
| **Shifting:** a near follower whose entry has missed its round sends the next ones to its other voter | None. On fibre 2.4% of entries miss, and a starved gateway's followers four times as many, but the other voter is as likely to be late next | No |

The commit "Log thin followers' views, with switches for trials on a fleet" has the switches. It lacks two hunks that no longer applied, so it does not build.

**The markers' price** is 4% of a follower's and of a voter's processor time. Fibre scans were 10 and 2 ms slower in the two pairs above, which is within what runs of one build differ by. We have not ruled out that it is real.

| A value of 2 KB after so many updates, in bytes | 1 | 3 | 6 | 10 | 40 |
|---|---|---|---|---|---|
| Readings drawn afresh, as the benchmark's are: before, and now | 45, 43 | 97, 88 | 156, 138 | 208, 183 | 306, 270 |
| Readings that drift | 33, 33 | 65, 61 | 101, 92 | 138, 121 | 222, 196 |

Replacing each number from its first digit would gain the benchmark one more bit a field, but readings that drift would lose ten. So an edit still begins at the first byte that differs.

## What stands in the way

A fifth of the link is idle. A feeder learns its rate from receipts, whose way up loses one packet in a hundred, and four sites share each line. The two switches that filled it further only made its queue longer.
An arithmetic code would save about another tenth of the bytes, for more processor time at every site.
