# Rounds among late and lying members

**The problem.** A dead member is soon passed over. One that lies, or runs a tenth of the time, answers enough to keep its turns, and a third of the rounds then began with a failed cutter.
Figures are simulated update p99s in ms, unless stated.

## Members that run part of the time

Their best ping is as quick as anyone's. But all must agree on whose turn it is, so a member judges itself, by how much of the time its own deadlines are overdue, and says that it is slow (e739907).

| 10 of 31, from 4 s after they begin | Scan | Update |
|---|---|---|
| Dead | 2 | 39 |
| Part time, before | 265 | 148 |
| Part time, scattered / side by side | 50 / 2 | 39 / 39 |

**On the fleet that is not enough.** Counted from the start of the fault, 199 part-time members gave 542/1,514, and 199 that were dead from the start 98/434. Nodes sent half as many messages again, and the simulator shows
polls filling the machines. Also, one more laggard than f gave all of them their turns back. That was found by reading and mended, with no run on the fleet since.

## Lying cutters

A score against cutters that failed would not help: among 600, each has a turn once in two minutes. So the stand-in that succeeds keeps the turn (107962b). A calm fleet gets such an incumbent too, after one late cut.

| 33 of 100 lie, first 3 s. Calm is 147 | Before | After |
|---|---|---|
| `silent` | 1,249 | 647 |
| `clog` | 707 | 469 |
| `sprawl` | 597 | 288 |
| `churn` | 591 | 392 |
| `abandon` | 556 | 313 |
| `stall` | 366 | 226 |
| `equivocate` | 290 | 183 |
| `miscode`, then with 55622b9 | 417 | 415, then 251 |
| `bad-share` | 337 | 368 |
| `twins` | 356 | 401 |

"After" also has quicker checks of proofs (d918bd0) and a better choice of row mates (d26d59a), which were not measured apart. Among 600 with `--work 1`, mixed liars went from 923 to 877.
Proofs by datagram (b2e25f1) and witnesses from the cutter's own region (678984a) then gave 938, so no gain of theirs is shown. The second was taken back, since liars that crowd one region could mislead an incumbent there in every round.

**What it costs.** Liars can aim at one cutter for long. Over 10 s and three seeds, `half-spread` gave 224, 587 and 481, against 365, 343 and 552 in 0.3.0, and `stifle` 227, 171 and 468, against 363 to 377.
I guessed that an incumbent never learns to probe, but making it do so gained nothing: those entries pass the probe. At first it also collected, to make up for rounds whose four collectors all lie.
On the fleet it then sent 9,900 messages a second, so now it does that only among up to 100.

On the fleet, 199 mixed liars gave 106/1,500, where calm gave 71/405. One correct node also [fell behind and stayed there](bugs/node-stays-behind-among-liars.md).

## A quorum that needs slow members

Over 24 seeds of that test, the longest update took 8.7 s. Slow voters were vouching a step late, and the likely cause was that they waited out turns which the quick ones skipped. Leaving the turns to the quick voters (740bc4e) gave 5.2 s.
Cutting at once, where a cut has only the last round's entries (e47bd00), brought every seed under 5.

## Jammed rounds

After links that had been full, a bare quorum kept one round open for 20 s. Its 22 cuts mostly had eight or nine of the ten vouches: voters took them in different orders, ever more slowly, and new ones kept coming.
Every cutter's empty cut is the same, so a jammed round now ends with that. That shortens the stall, and **does not cure it.** Two tests show it, and each has gone either way with unrelated changes.
With links that kept changing, the longest wait in 24 seeds was 15.2 s before, and from under 5 to 11.6 s in the builds since. With links that clear, one seed of 12 takes 5.03 s. Calling a round jammed after 2 s, however long a step is, gave 9.6 s, but `largest_values_on_full_links_finish` then failed.

In the known issue of an owner of large values, each newer value pushes out the last before it has had its time to spread. Keeping the older one (be6b79c) did not cure that, and a bare quorum then stalled for up to 24 s.

## Can the probe or the incumbent go?

Few tests need either, so we switched each off in `measure -n 600 --work 1 --lie mixed --wire-version 9 --span 4s`, which has 199 liars. Without the probe, a wary cutter still checked every signature.

| Update p50 / p99, ms | Seed 0 | Seed 1 |
|---|---|---|
| Both | 194 / 291 | 202 / 345 |
| No probe | 692 / 1,753 | 539 / 1,372 |
| No incumbent | 200 / 344 | Not finished |

The probe stays, since updates take three times as long without it. One seed settled nothing about the incumbent.

## The incumbent, decided

| Acknowledgment p50 / p99, among 199 liars | With the incumbent | Without |
|---|---|---|
| `mixed`, at [600 real sites](polls-on-uneven-machines.md#in-turn-with-041), three runs in turn | 522 / 1,165, 575 / 1,391, 503 / 1,216 | 538 / 1,051, 562 / 1,194, 580 / 1,339 |
| `stall`, simulated, seeds 0 and 1 | 96 / 164, 108 / 240 | 128 / 283, 162 / 669 |
| `silent`, the same | 102 / 265, 108 / 1,169 | 106 / 279, 108 / 501 |

The simulated runs are `measure -n 600 --lie LIE --wire-version 9 --value-bytes 200 --wave-budget 1200000 --scans 0.5 --updates 8 --settle 2s --warm-up 1s --span 5s`.

**It stays, for liars that answer polls and never cut.** Without it those take a third of the turns for ever, and the p99 is 1.7 to 2.8 times as long. Among mixed liars it gains nothing, since few of them fail as cutters.
Silent ones are soon passed over anyway. We have not traced why the second seed's tail is worse with it. In a calm fleet it was a loss, until [slow incumbents resigned](polls-on-uneven-machines.md#what-each-change-gains).
