# Lateness that makes no work

**The problem.** At 600 sites, 9eed51cd was slower than 0.3.0 under stress ([fleet-runs-of-0.4](fleet-runs-of-0.4.md#third-set-of-machines)), and one calm run of three fell into overload when the load began.

**How we knew why.** The simulator's `--fleet` preset already charges for packets, and showed all three cases with no change. At 600 members a run takes six minutes of a core, so most of this page uses
`measure --fleet -n 200 --poll-block 25 --poll-gap 36ms --settle 3s --warm-up 0s`, where a node sends as many packets (with 18 ms for ticks of 6). Pairs are scan / acknowledgment p99 in ms. One stall decides such a figure, so seeds differ by a factor of two.

| Seen | Cause |
|---|---|
| A calm fleet of 600 sent 1,150 poll messages a second a node, where 250 are due | A slow report counted against its whole block. Scanners then differed over who was late, so each tick had two or three hubs. Slow hubs also earned a second one, and each member could ask out of turn four times a second |
| A round stood still for 2.2 s among members that run a tenth of the time | Three healthy members on full machines also said that they were slow. A quorum then needed slow members, so every wait allowed for round trips of 500 ms |
| 77 voters vouched for one cut, and 57 for another, round after round | Whether a stand-in became the incumbent depended on whom each node thought absent |
| Scans waited for a whole further round | A stand-in's or an advocate's seal came just before the certificate. Over a third of the voters voted again, and no scan could then return the certified view |

## The design

- **Polls find who is late, and no one says it of itself.** A hub is held against the poll's other hubs, a voter against most of its block, and for rounds against the moment at which the poll had its quorum. So a fleet that is busy throughout has no late members.
- **Rounds treat the late as dead,** as far as a quorum can spare them. Nodes may differ over the dead at little cost: such a member's cut is still taken in its turn, and it still gets shares.
- **Only lost reports earn further hubs.** A hub ticks every 12 ms among 600, as in 0.3.0, and asks out of turn half as often as it has a turn.
- **The incumbent** is whoever's cut was sealed in place of the drawn cutter's, which every node sees alike.
- **A round's second ballot waits twice as long as a quorum takes,** unless the two seals came together.

A slow link is still told by its own member, who alone can measure it on every path. That rule was never the trouble.

## What each change gains

| Simulated, each on top of the last | A third part time | Mixed liars | Calm | Calm messages a second |
|---|---|---|---|---|
| 9eed51cd | 1,823 / 2,555, from 4 s on | 69 / 728 | 52 / 408 | 733 |
| Lateness by polls, and no hubs for slowness | 411 / 1,341 | 69 / 660 | 50 / 395 | 737 |
| Ticks of 12 ms in place of 6 | 185 / 1,338 | 64 / 556 | 52 / 353 | 589 |
| One rule for the incumbent, three seeds | 294-429 / 736-1,024 | | | |
| A second ballot waits, and an advocate leaves late owners a round more, three seeds | 136-150 / 661-748 | | | |

Without the wait of the second ballot, the last row's scans took 276 to 311. A third that falls silent at the same moment costs 147 / 855.

That last build ran on the fleet, once for each case, with faults from the first measured second. No operation failed, and every history passed.

| Case | That build | 9eed51cd, or a build near it | 0.3.0 |
|---|---|---|---|
| Calm | 72 / 412, with 639 messages a second | 89 / 608 | 85 / 468 |
| 199 run a tenth of the time | 146 / 771 | 416 / 2,742 on other machines | 333 / 2,110 on those |
| Those 199 killed | 184 / 1,211 | | |
| 199 mixed liars | 127 / 942, and the longest 1,958 | 435 / 2,320 on other machines | 246 / 1,428 on those |

The tests then asked for three more changes, which have not run on the fleet by themselves. They made the simulated tail less steady: three seeds of 6 s give 154-180 / 825-973, and earlier forms of them up to 457 for scans.

| Test | Change |
|---|---|
| Hubs that are a few milliseconds slow were never left | Two records: a strict one for hubs, and a lenient one for rounds |
| Where 40% were slow, nodes passed over different ones. A block that was slow throughout was not late against itself | Rounds judge against the quorum, and not against the block |
| At one scan a second, members that run 10 ms in each 100 were found too late | A scanner with few scans polls four times a second while many verdicts are open |

**On worse machines the part-time case still fails.** A later set lost 0.10 to 0.13 of a core a machine to other tenants, and 0.3.0 took 168 / 778 there when calm. Each figure is one run. No operation failed, but one machine's clock was wrong, so these histories failed the check of order, as 0.3.0's did.

| Build | Calm | 199 part time | Those killed | 199 mixed liars |
|---|---|---|---|---|
| The build above | | 600 / 1,767 | | 168 / 1,544 |
| dc6e3038, in which every poll asks for stragglers while verdicts are open | 160 / 805 | 833 / 1,918 | 280 / 1,641 | 178 / 1,546 |
| a03f9c44 | | 410 / 2,098 | | 163 / 1,350 |

We first blamed the later changes, but the earlier build does no better there. At dc6e3038 the scans' tail was mostly the wait before a poll goes out, which a scanner lengthens while its node is short of processor time.

## What failed

- **Longer waits for stand-ins while a quorum has none to spare.** We thought that their rival cuts did the harm. Two and three times as long gave 221-718 and 288-378 for scans. The harm was in the second ballot.
- **A second ballot that waits a whole step.** Four seeds gave 154-277 / 825-973, but cutters that `fork` then doubled the slowest scans.
- **Calling a member late only after 100 ms.** It misses processor quotas, whose period is usually that.
- **Passing over no one once more are late than a quorum can spare.** A few healthy members on full machines would then give all the rest their turns back. Together with the next, it gave 272-410 for scans.
- **Making every poll ask for stragglers while verdicts are open.** It adds reports just when processors are full. Acknowledgments took 852-1,148 in place of 694-895.
- **Asking more hubs at once after a poll has lost two.** `swallow` cost 115 in place of 113. The first poll of each scanner makes that figure.
- **A ration for each scanner's misdirected polls** gained nothing, and guests' polls would have passed it.

## Lie by lie

Each of 64 lies was told by 39 of 120, for 4 s from its start: `--fleet -n 120 --poll-block 15 --poll-gap 60ms --work 2 --start-speedup 2 --lie-late`. Calm is 52 / 347, and mixed liars cost 70 / 579. These cost over twice calm, in one run each, before the last two of those three changes.

| Lie | Scan / acknowledgment | What it costs |
|---|---|---|
| `garble`, `corrupt` | 934 / 2,870 and 679 / 2,186 | Bad sources and suppliers are found one at a time, and the cutter gets over 600 requests a second |
| `flood-polls` | 303 / 1,958 | Full processors. A block's hubs now share a ration, which binds only in larger blocks: it was 344 / 2,007 with it |
| `flush` | 89 / over 2,000 | Not traced |
| `bad-share`, `bad-signature`, `bad-tag` | 175 / 1,139, 275 / 551 and 162 / 790 | Scans wait for views |
| `twins` | 329 / 1,012 | Not traced |
| `tease`, `forge`, `besiege`, `churn`, `hoard` | 61-73 / 831-1,003 | Not traced |
| `silent` | 167 / 893 | The first second, as with any deaths |
| `flood-asks`, `flood-entries`, `bloat` | 106-135 / 705-855 | Not traced |
| `swallow`, `offbeat` | 113 / 562 and 109 / 385 | Each scanner's first poll needs a hedge. The longest scan took 215 |

`flood-more` cost 96 / 657, and 69 / 414 once hubs refused polls that no member of their block had passed on.

## What is left

Members that wake to a backlog share their cores with healthy ones, all of whom a quorum needs. So once both have settled, a third that runs part time still costs the rest more than a dead third: about 100 / 500 against 85 / 400 in the simulator.

The waits are still estimated in several ways. `Pace`, pings, a node's own lateness and the scanner's strain were not merged, and nor were the budgets of retries.
