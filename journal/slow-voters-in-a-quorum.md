# Slow voters in a large fleet

The first draft, 9cfde059, [was taken out](#why-it-was-taken-out), and its rules came back once [its failures were traced](#the-failures-traced). "Kept" below means that draft.

**The problem.** In the mixed fleet, 452 of 600 voters are on fibre, and a quorum is 400. Yet slow voters took the fibre sites' mean poll from 48 ms to 74. With a region hung, the median poll took 210 ms where the links need 100,
and 88% of the quick owners missed their round. Three in four cellular owners missed theirs at any time.

Pairs are p50 / p99 in ms. Simulated figures are from `measure --mixed-fleet --warm-up 8s --span 4s`, at the fibre sites. A run has nine rounds, so one bad round decides a p99: seeds differ by a fifth in scans and a third in acknowledgments.
The commit "Try cures for slow voters, each behind a switch" has every attempt but the coding of numbers, which is in 9ed1a624.

## Making the simulator show it

A run had been given up after four minutes. It only needed longer: threads that meet 2,000 times a simulated second gain little on a busy machine, and one thread of a release build takes about four minutes.
About a third went to unpacking and hashing each entry 600 times. Threads now keep each slot's last result, which with a shorter drain leaves room for a warm-up of 8 s in the same time.

| | Mean poll, real | Simulated | Scan / acknowledgment p99, real | Simulated |
|---|---|---|---|---|
| All on fibre | 48 | 49.5 | 98 / 627 | 112 / 652 |
| Mixed | 74 | 82 to 85 | 152 / 840 | 247 to 282 / 964 to 1,076 |
| A region hangs: the median poll | 210 | 214 | 450 to 675 / 1,248 to 1,670 | 719 to 894 / 1,232 to 1,380 |

## Why quick sites waited

A tenth of the scanners logged every ask and report. **We had suspected a hub's wait for its slow members, and that was wrong.** They are excused, and reports left without them.

1. **No block is spare.** With 600 fit voters, a poll needs six of the eight blocks. With 452 it needs all, so it waits for the slowest of eight hubs. One block reports after 43 ms at the median and 59 at p90, and the last of eight after 58.
2. **A third of the healthy nodes held their polls back.** The quick voters relay for the slow too, so their rounds' thread runs late during waves, and the [spacing](onset-of-a-load.md) for crowded fleets set in.
   As hubs, those nodes also passed on polls for all but a few ticks. 28% of the reports had been passed on, against 10% without spacing. With every block needed, nearly every poll met one.
3. **One lost report doubled the hubs for six seconds,** since no block was spare. That work made the waves later still.

The floor is 35: a round trip between regions, one within, and the longest of six waits for a turn. A hub's own sends and reads add about 12 on these machines. The tail is the wave, behind whose packets a poll queues.

| Seeds 0 and 1 | Scan | Poll | Messages a second |
|---|---|---|---|
| As it was | 89 / 247, 86 / 282 | 83, 82 on average | 605, 624 |
| No spacing | 68 / 136, 73 / 187 | 63, 67 | 608, 678 |
| No spacing, and the changes to polls below | 66 / 138, 68 / 140 | 62, 63 | 604, 613 |
| Spacing only from 160 ms, and those changes (seed 0) | 65 / 212 | 63 | 584 |
| What was kept, with spacing as it was (seed 0) | 96 / 257 | 88 | 580 |

So the second cause is nearly all of it, and it goes with the spacing, which is part of the work on overload. What is kept here is for the third: slow voters count as one spare block, so a quick scanner asks one hub.

## Why a hung region cost twice the links

A hub reported on stragglers at about 13, 52 and 210 ms. Cellular answers came at 62. And scanners asked for those reports only once the region had been silent for 2.5 s. Until then every poll needed two hedges.

- A hub now reports as soon as most of its slow members have answered.
- A poll whose quick answers were no quorum makes the next one ask for that report. One that finds several blocks silent asks for it at its first hedge.
- A block that has stopped answering is no longer awaited, so it is not held against its hubs either.
- A quorum that needed slow voters cut every wave a round late, so that none had to fetch. That rule was made for round trips of 500 ms. It now holds only if the trip is over two thirds of a wave's period.

| 6 s from the hang | Scan | Acknowledgment | Entries that miss | Messages a second |
|---|---|---|---|---|
| As it was | 233 / 719 | 980 / 1,380 | 50% | 732 |
| Kept | 117 / 309 | 739 / 1,043 | 0.1% | 600 |
| A draft with no spacing | 114 / 244 | 641 / 1,138 | 0.1% | 617 |

The median scan is at 129 ms from half a second after the hang. The last rule alone took acknowledgments from 950 / 1,150 to 640 / 840, once the region was known to be gone.

**What failed.** A hub that reported soon after any straggler needed no list of slow members, and was as quick. But it made lateness into work, and broke the tests of part-time members and of recovery from overload.
Keeping a hub's own spacing out of its reports broke the test of polls after a blackout. Everything that is kept does nothing in a fleet where no one has said that it is slow.

## Cellular sites

| At cellular sites, seeds 0 and 1 | Acknowledgment | Entries that miss | A fibre node's bundles a second |
|---|---|---|---|
| The changes to polls, and no spacing | 1,019 / 1,657, 1,080 / 1,591 | 83%, 92% | 158, 172 |
| They sign earlier by their round trip (seed 0, with other switches) | 983 / 1,538 | 68% | 159 |
| That, and the cutter takes their entries at once | 723 / 1,404, 762 / 1,304 | 20%, 31% | 143, 136 |
| **That, and relays wait for them (kept)** | 734 / 1,314, 790 / 1,390 | 20%, 30% | 123, 123 |

The cutter had their entries in time, and left them out for fear that voters would have to fetch. Some do now, and the fibre sites' waits did not show it. An owner cannot sign before its round has begun, which leaves it only 50 ms.
So a fifth still miss, and the p99 still has a missed round. A head start of one more linger lost: relays then sent those entries ahead of the wave, in a bundle of their own.
On links that add 40 ms each way, acknowledgments went from 1,086 / 1,478 to 771 / 1,306.

A cellular scanner took its own link's delay for the hubs' jitter, and aimed at a later turn. Without that, its median scan falls from 158 to 134, or with spacing to 149.

## Packets

| Packets that a node takes in a second, without TCP's acknowledgments | All on fibre, 3 rounds a second | The least |
|---|---|---|
| Entries and bundles | 542 | About 490 |
| Questions and answers | 162 | 166, with a turn of 12 ms |
| Polls and reports | 106 | 80 |
| Shares, sums, cuts and pings | 57 | 55 |

The widest gap is the differences' coding. Second bundles for slow owners were a third of the messages of a wave, and half of those have gone. Sharing one packet among messages for one peer was not tried.

## What else lost

| Attempt, one run each | Result |
|---|---|
| Checking slow owners' signatures while the seal is awaited | The vote left 12 ms sooner, and the seal came 12 to 23 later. Four nodes share two cores, and one's checks hold up another's vouch |
| A hub leaves out seven tenths of its share of the spare voters, not three | No gain |
| Differences coded as the numbers that changed | Scans 67 / 134 and 68 / 156, which is no gain. Acknowledgments 592 / 852 and 634 / 1,090, which is within the noise |

## 600 real sites

**The question.** The simulator has no real tunnel, TCP or other tenants, and a patch that won among 48 nodes has lost among 600 before. Do the simulated gains hold, calm and when a region hangs? And is one hub a block enough where machines are starved?

150 machines ran 19 turns of 15 s, and every history passed. They were busy ones: the median lost 7 to 11% to other tenants, and the worst 59 to 66%. "The draft" is what was kept, with wire version 9 and the first form of the
processor share that replaces spacing. "Fibre" leaves out the tenth of the machines that lost most. Pairs are scan / acknowledgment p99.

| Calm, in turn | Fibre: medians | Fibre | Fibre, pooled | Cellular: medians | Cellular | Calls that failed at fibre sites: measured, warm-up |
|---|---|---|---|---|---|---|
| 0.4.1 | 95 / 697 | 259 / 1,287 | 486 / 1,424 | 181 / 1,162 | 682 / 1,988 | 0, 0 |
| | 95 / 732 | 300 / 1,366 | 579 / 1,599 | 178 / 1,221 | 902 / 2,191 | 0, 0 |
| | 99 / 684 | 892 / 1,759 | 1,050 / 2,079 | 181 / 1,156 | 698 / 1,828 | 155, 54 |
| The draft | 80 / 624 | 174 / 962 | 234 / 1,304 | 150 / 746 | 575 / 1,766 | 17, 40 |
| | 81 / 718 | 184 / 1,307 | 714 / 1,767 | 159 / 829 | 1,687 / 2,270 | 0, 485 |
| | 83 / 719 | 362 / 1,579 | 453 / 1,788 | 159 / 815 | 383 / 1,617 | 0, 40 |
| The switches, with spacing | 92 / 740 | 754 / 1,502 | 953 / 1,845 | 165 / 872 | 1,128 / 1,940 | 2, 386 |
| With no spacing | 79 / 667 | 179 / 1,278 | 400 / 1,686 | 152 / 789 | 436 / 1,683 | 126, 0 |
| | 89 / 861 | 301 / 1,977 | 385 / 2,064 | 169 / 1,002 | 465 / 2,040 | 48, 223 |
| That, with further hubs as before | 86 / 786 | 237 / 1,521 | 369 / 1,663 | 162 / 902 | 351 / 1,706 | 0, 153 |
| | 93 / 764 | 239 / 1,455 | 356 / 1,622 | 163 / 849 | 480 / 1,812 | 33, 2 |
| No spacing, and numbers as differences | 82 / 702 | 221 / 1,291 | 329 / 1,599 | 160 / 836 | 358 / 1,549 | 0, 0 |
| | 85 / 733 | 477 / 1,867 | 558 / 1,931 | 160 / 851 | 442 / 1,690 | 28, 101 |

| A region hangs, in turn | Fibre, pooled: medians | Fibre, pooled | Entries that miss | Messages a second | Calls that failed: fibre, thin |
|---|---|---|---|---|---|
| 0.4.1 | 235 / 1,111 | 725 / 1,577 | 87% | 977 | 0, 1,712 |
| | 228 / 1,119 | 718 / 1,554 | 83% | 963 | 0, 3,087 |
| | 235 / 1,212 | 1,089 / 2,043 | 85% | 969 | 255, 2,652 |
| The draft | 125 / 914 | 346 / 1,808 | 9% | 873 | 0, 39 |
| | 131 / 959 | 348 / 1,856 | 7% | 823 | 0, 57 |
| | 121 / 920 | 1,320 / 1,907 | 11% | 835 | 108, 52 |

- **The medians carried over.** A hung region's scans halve from the first second. Cellular owners miss 15 to 21% of their rounds in place of 92%, and a node sends 13% fewer messages.
- **The tails mostly did not, and every aim is missed.** By the middle runs, fibre has 0.61 / 0.96 of 0.4.1's p99s where 0.6 / 0.7 was the aim, cellular 0.82 / 0.89 for 0.6 / 0.6, and the hung region 0.48 / 1.18 for 0.45 / 0.7.
- **With a region hung, the acknowledgments' p99 rose.** Rounds are longer, since voters wait 29 to 53 ms for values in place of 13 to 17, and the 9% that miss pay two of those. The median gains a fifth.
- **More calls fail in the warm-up** at fibre sites, with spacing or without. We have not traced that.
- One hub a block was no worse than two, and sent a tenth fewer messages. Coding the numbers saved 17% of the bytes and no time, so it was left out.
- Thin sites are as before when calm: about 3,500 / 4,500, with about 3,000 failures in the warm-up, and an oldest slot of 10 s at p99.

**Where to look next.** The median real voter waits 23 to 30 ms for values in every round, also in 0.4.1, and the simulated one not at all. A relay in a row with many slow members serves up to 73 subscribers, against 23.
A row that is all slow still relays for itself, since the grid is part of the wire version.

## Why it was taken out

With these rules on in small fleets, two tests failed, and we traced neither to a rule. Both may be weaknesses that any change of timing can meet.

- Seed 521393 was late by 2.2 s, at a node with an old disk that stayed 23 rounds behind.
- In `slow_members_are_named_and_healthy_ones_are_not`, the member with a round trip of 300 ms left the rounds and never returned. Without the rules it also stands still for 2 s there, and just stays in.

We first limited the rules to fleets of over 100. That hid both failures and cured neither, and random seeds have too few members to try the rules then. The real fleet also failed more calls with them, for a cause that is not known.

## The failures, traced

**Seed 521393.** We had blamed a node with an old disk, and misread the report: the late call was at a healthy voter of a bare quorum, where every member cuts at once. It lost two rounds.

| Cause | Fix | That seed's longest wait |
|---|---|---|
| | | 7.2 s |
| Each voter times a jam by its own steps, and the empty cut waited 1.4 s for the voter whose steps were longest | More than f empty cuts show that a correct member has found the jam, so the rest follow at once | 5.7 s |
| One voter's neighbours were dead, so its quickest round trip was the usual one between regions. It counted as slow, and every wave was cut a round late | That rule needs a link much slower than the trips between regions | 3.2 s |

**The member 300 ms away.** Rounds take 75 ms there, so each entry that it must fetch puts it four rounds behind. The draft's cutter took slow owners' entries sooner, and more had to be fetched.

| Cause | Fix | It left the rounds after |
|---|---|---|
| | | 5.8 s |
| Peers kept four batches, and its request came five rounds late. It then fetched whole views, each in ten rounds | Up to 16 are kept, within 2 MiB | 3.8 s, with no request in vain |
| A relay that waited for one mate held another's entry back, and dropped it when the round ended. All its subscribers had to fetch that | An entry that has been cut is passed on at once | It stays |

It still stalls for up to 0.9 s when a lossy owner's entry is missing. For its first seconds, a link that has become long passes for a full one.

**The failures in the warm-up.** We split the recordings by machine. In the two runs with most, they were at three or four machines that lost 30 to 59% of their time, and 863 of the 871 at fibre sites were at one.
That machine also had 0.4.1's worst calls. We saw no sign of the rules in them, but polls that are not spaced do make a starved machine's updates slower in the simulator.

**Cellular voters that never said so.** The same split showed that the draft's 15 to 21% of cellular misses were mostly at an eighth of those voters, which missed nearly every round and never signed early.
After three slow pongs a node checks its last quick peer. If that was a neighbour behind the same link, the check passed for ever. The simulator had put the slow link between neighbours too. Checks now stop after twelve slow pongs.

[The next runs of the fleet](mixed-fleet-waves-and-polls.md) have these rules, and three more.
