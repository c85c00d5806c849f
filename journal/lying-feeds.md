# Lying feeds

**Decision.** A follower times only its upstream's rivals, never the upstream. A voter keeps its budgets for the followers that rank it highest. [The manual](../docs/followers.md#liars-and-outages) has the rules, and [faults.md](../docs/dev/faults.md#lies-of-the-feed) the lies.

Pairs are scan / acknowledgment p99 at correct followers, in ms, from the moment that the lies begin. [Their runs on 600 real sites](quicker-followers.md#liars-on-600-sites) came later.

## The problem

A follower already checked every view, so no lie changed an answer. But it learnt each wait from the member that it was waiting for, and any time in which bytes arrived counted as its link's.
It left a lying gateway once a second at most. A voter limited each connection, and a hostile follower could have one at every voter.

## What each lie costs

`stillframe-sim measure -n 16 --followers 60 --value-bytes 100 --cellular 20% --thin 5% --link-mbit 100 --feed-budget 250000 --settle 1s --warm-up 3s --span 10s --feed-lie NAME --lying-followers 12 --lie-late`, one run of each.
Five voters and twelve followers all tell the same lie, and a region has only four voters. Other work on the feed lies between the two builds, and took the calm figures from the first row's left to its right.

| Lie | Fibre, before | After | Cellular, before | After |
|---|---|---|---|---|
| None | 44 / 170 | 38 / 182 | 170 / 390 | 162 / 360 |
| `drip` | fails / fails | 38 / 196 | 8,482 / 12,752 | 652 / 782 |
| `lag` | 232 / 442 | 126 / 260 | 478 / 708 | 342 / 602 |
| `creep` | 2,272 / 3,236 | 96 / 206 | 3,678 / 4,544 | 552 / 866 |
| `stall` | 148 / 378 | 38 / 196 | 3,290 / 3,774 | 240 / 528 |
| `snub` | 144 / 326 | 38 / 194 | 510 / 914 | 408 / 638 |
| `replay` | 114 / 314 | 38 / 202 | 514 / 830 | 352 / 618 |
| `offbeat` | 44 / 626 | 38 / 182 | 158 / 1,374 | 160 / 346 |
| `misrefer` | 416 / 664 | 38 / 220 | 718 / 994 | 234 / 402 |
| `boast` | 56 / 172 | 38 / 188 | 164 / 382 | 180 / 376 |
| `drop-polls` | 400 / 172 | 100 / 190 | 6,484 / 402 | 206 / 372 |
| `drop-entries` | 56 / 470 | 38 / 198 | 170 / 2,314 | 162 / 410 |
| `hold-entries` | 56 / 544 | 38 / 194 | 168 / 720 | 178 / 426 |
| `silent` | 160 / 306 | 100 / 186 | 4,724 / 4,418 | 274 / 388 |
| `dawdle` | 2,490 / 3,722 | 100 / 186 | 3,004 / 4,572 | 276 / 394 |
| `spoil-tags` | 262 / 186 | 98 / 188 | 6,402 / 412 | 196 / 362 |
| `equivocate` | 44 / 290 | 38 / 258 | 176 / 448 | 176 / 392 |
| `squat` | 188 / 424 | 38 / 188 | 364 / 712 | 302 / 516 |
| `gorge` | 46 / 176 | 38 / 208 | 180 / 410 | 200 / 402 |
| `bloat` | 74 / 348 | 68 / 282 | 366 / 708 | 376 / 670 |
| `flood` | 818 / 196 | 88 / 216 | 966 / 426 | 210 / 392 |
| `upstreams` | 3,200 / 3,774 | 38 / 190 | 408 / 630 | 228 / 438 |
| `mixed` | 3,524 / 3,864 | 84 / 228 | 504 / 816 | 298 / 642 |

At full size, with `-n 121 --followers 479 --lying-followers 100 --value-bytes 40 --feed-budget 600000 --span 8s` and 40 lying voters. The values are small, so that a run takes minutes.

| Lies | Fibre | Cellular | Thin | Mbit/s from a voter, mean and most |
|---|---|---|---|---|
| None | 38 / 212 | 176 / 380 | 598 / 914 | 4.4, 6.0 |
| `upstreams`, before | 3,864 / 5,636 | 3,330 / 5,072 | 768 / 1,170 | 5.1, 14.8 |
| `upstreams` | 60 / 234 | 274 / 572 | 1,362 / 2,024 | 4.0, 10.1 |
| That with `--lie mixed`, so the voters lie to each other too | 66 / 320 | 306 / 682 | 996 / 2,162 | 3.6, 7.8 |
| `mixed`, which adds hostile followers | **600 / 506** | 718 / 1,368 | **4,442 / 5,748** | 40.3, 67.8 |
| Its 17 that `bloat`, alone, for 3 s | 88 / 476 | 454 / 978 | 4,124 / 5,362 | 30.0, 42.6 |
| Its 17 that `flood` | 250 / 256 | 370 / 458 | 886 / 1,264 | 6.9, 12.2 |
| The same, once newcomers had no saved polls and only regulars got further hubs. `mixed` has not run since | 108 / 262 | 308 / 468 | 706 / 1,070 | 6.9, 10.2 |
| Its 17 that `gorge` | 38 / 214 | 186 / 402 | 642 / 984 | 16.8, 20.1 |
| Its 17 that `equivocate` | 38 / 292 | 174 / 412 | 632 / 1,048 | 4.2, 6.0 |

**So lying upstreams and gateways cost under twice calm, except on thin links. Hostile followers still cost more.** A flood costs in its first half second, while budgets are full. Those that bloat add 270 KB to each view, which the roster allows until it caps them. No run has had a cap.

When a region's voters hang and its followers do not, the small fleet's fibre went from 3,786 / 2,246 to 58 / 302, and cellular from 4,644 / 4,286 to 812 / 830.

## The design, and what else was weighed

| Question | Chosen | Rejected |
|---|---|---|
| What shows that an upstream is late? | The other voter's height, or a poll's tags, which prove a certificate of the round before. A follower whose entry waits polls once when a view is overdue | A timer for each lie. The gateway's word alone, which an accomplice understates |
| How long does it wait? | 50 ms and two trips, and twice the lesser of the last two rivals' times. That lapses after 16 times as long, which each further slow rival [doubles, up to 200](bugs/two-slow-rivals-teach-patience.md) | The upstream's own usual lag, which it can raise at will. The link's best rate, since a view of one piece has none |
| What is a thin link allowed? | Four more trips while a view arrives, or while it skips rounds. A rival that has had its chance and lost counts as a slow witness | 3 s for any arriving view, as before |
| When is a gateway replaced? | When it loses two hedges, is twice as slow as the best of the last three, or passes over two entries. Or when neither voter answers. It is closed only once its successor has ponged | Closing first, which leaves a follower with only its upstream |
| How large is an unproven view? | Twice the last certified one and 8 MiB, and twice as much after each overflow | Keeping digests and proving the size, as a light site does. It saves three moves in a rare case, for a second path |
| Whom does a voter serve? | Regulars by rank, a small share for all others, and a pool. Work waits and is not dropped | Equal shares, which 100 liars at every voter make too small. A cap on seats, which fails where few voters can be dialled. Counting at hubs, where a lying gateway can name any guest |
| Who is behind NAT? | A feeder counts the subscribers that fail to move to each follower | A probe by the voter, which needs it to dial followers |
| Who caps a follower's value? | The operator, by `roster limit`. Large ones [now rest](followers-shares.md) by default too | A lower default, since a follower is promised a voter's values |

## What failed, and wrong guesses

- **That a late upstream should always lose to its rival.** On 200 kbit/s the rival's whole view never came in time, so nothing was learnt, and calls took 11 s. A rival's failure is evidence too.
- **Replacing both voters when a poll was late at both.** On a thin link answers wait behind each view, so it replaced its upstream between any two, and took a whole view each time: 8 s.
- **Timing a poll from its newest gateway.** The old one's answer then seemed to take 5 ms, which became the standard. Cellular followers replaced a good gateway twice a second, and walked down their order until they were no one's regulars.
- **Asking only the chosen gateway again.** A successor that was further off never got the poll, and was replaced for not answering. Seeds 27 and 48 stalled on the two forms of that.
- **A pool of 8,000 polls a second,** where hubs have room for about 9,600. A flood's bursts overfilled them, and correct scans had a p99 of 300. With 4,500, and a triple price for a poll that has had to wait, they have 82.
- **The simulator's line** was reserved when a message left, so a slow upstream's bytes held up a quick one's. It now queues them as they arrive.

## Light sites on bad lines

- **A throttled line.** After an outage of 15 s on 64 kbit/s, a site's dials kept the line's queue at 2 s. A budget for handshakes alone left two of four sites stuck, at 4 to 6 SYNs a second: the dials themselves, their repeats and their closings were enough.
  A connection that succeeds slowly tells a full line from a dead voter, so it now spaces the next dials. All four were quiet within 20 s. In the next 40 s of another run, 1 of 64 calls failed, on a machine with a load of 200. Its cause was not traced.
- **A site that is not admitted** used 17 GB a month, and now 0.76 in its second minute, and less later. It slows down only once more than f voters have disowned it, so liars cannot cause that.
- **A frozen disk** held up scans only under wire version 8, by the note of the last seq. A late note errs on the safe side, so it has its own thread.

## Checks

`stillframe-sim run --followers --feed-lies` passed seeds 0 to 715. That takes 2 s of a core for each, so 100,000 need about 55 core-hours, and have not been run.

On real processes, `stillframe-chaos --nodes 7 --followers 10 --update-rate 10 --scan-rate 3 --seconds 5` passed with `feed:drip`, `feed:mixed+mixed` and `feed:mixed+kill-f+blackout+old-disk`.
The machine was busy, so its times are rough. With `drip` it had 20 / 117, and 18 / 107 when calm. Before the cures, a like run with 12 followers had 1,389 / 1,536.

## Next

1. Hostile followers and lying upstreams together [still miss twice calm](followers-shares.md#on-600-sites) on 600 sites.
2. A cellular follower waits 600 ms for each liar that it meets, and so misses twice calm when all liars drip or creep. A third voter would make two in a row rare.
3. A lying upstream with a lying gateway can stay a round behind unnoticed. A ballot that a quorum names would be tighter evidence than the round before.
4. Followers that each keep just within a regular's polls at a dozen voters can still fill the hubs. No lie does that yet. A regular that pads its views can also use a far follower's four trips.
5. A row mate's forged differences for followers' slots cost a check each, and convict no one.
