# Scans that wait for views

This replaces the rule for a second ballot in [lateness](lateness.md), among over 12 members. Pairs are scan / acknowledgment p99 in ms, from one run unless stated.

**The problem.** On the fleet, e0be7b11 had a scan p99 of 380 among 199 mixed liars, where 0.3.0 had 147. With 199 members that run a tenth of the time it had 413, against 149 with those killed.
The stages put the time in `scan_view` and `scan_queued`.

## Wrong guesses

- **That single nodes repair too late.** Some do, but the worst runs had one stall of the whole fleet. In the run among liars no scan finished anywhere for 230 ms, which is over 2% of it. Such stalls are rare, so one run says little: with the old rules, the next runs gave 106 and 180.
- **That later scans queue behind earlier ones.** They do not. A scan is served by the newest poll that is fresh, so its wait for a view shows as `scan_queued`.
- **That nodes take late neighbours for a full link.** First requests came 150 ms late in the simulator. We had chosen values of 4,000 bytes, which is just where tracers begin.

The causes came from logging every cut, seal, vote, request and scan, in the simulator and on the fleet.

## Second votes that get no certificate

A round can have two seals. A voter voted again at once if they came within a linger, and otherwise after twice a quorum's time. Often the first ballot was then certified, and those who had its certificate voted no more in that round.
The second ballot was left with over f votes and under a quorum. By R10 no view is then fresh until the next round's, 200 to 550 ms later.

| Option | Result |
|---|---|
| A longer wait | [Tried before](lateness.md#what-failed). Real splits then last as long |
| The cut names the seals of the first ballot | Not built. It would hold back seals that cutters need to see |
| Each voter polls to find a split | Not built. It is 600 polls, just when processors are full |
| A collector says `Split` once a quorum has voted and no ballot can win | On the fleet: 101 / 1,028 among liars against 106 / 1,021, but **500 / 1,304** among part-time members against 180 / 954 |
| That, with the three changes below (c76a4e8f) | Kept. It had no run of its own on the fleet |

That run of 500 had two stalls, which gave the three changes:

- Part-time members woke to both seals and voted for the higher ballot. Collectors took that for a split, while the first ballot lacked only a straggler. Now only dissenters that are waited for count.
- A straggler can still complete the first ballot. So after a `Split`, the next round votes on the leftover seal at once.
- Voters gave up waiting and voted on a leftover seal, 120 ms before the wave's came. That wait now runs from the voter's vouch.

A lying collector can still say `Split` falsely, or show two seals in different orders. Among up to 12 members the old rule stands.

## Repair

- **Signers are asked** (11eaf919). A seal's vouchers and a certificate's voters have the values, and were up a moment ago. Row mates come first, then the region. A first version asked only signers in the row, and the victim of `besiege` still stopped scanning.
- **A view is fetched two lingers after values stop coming.** Any open seal had put that off by a whole step, and liars can always keep one open.
- **Hubs drop stragglers** once a later poll of their own has had its quorum (3137214f). Among part-time members, over a third of all reports answered questions that were over 250 ms old.
- **A row mate that has been silent in this round** is asked after one with a strike. This was not measured by itself.

Asking signers failed three existing tests, each for a cause in the system:

| Test | Cause | Fix |
|---|---|---|
| `it_does_where_values_are_relayed` | A node that only one peer answers spent six tries on signers | The third try stays with those who showed the seal |
| `a_region_that_fell_behind_fetches_its_views_from_many` | After an outage, nodes waited out requests that had been lost | News of many rounds at once ends that wait |
| `a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips` | A voter kept a dead source, because the row's last member was slow and had strikes. Every round waited for its fetch | Slow owners' missing entries count against a source that is gone |

## What each change gains

Each row is simulated, with the change off and on. But for the row of signers and the second row, all four changes were off together, in a case that is made for the one.

| Change | Case | Off | On |
|---|---|---|---|
| Second votes wait | Voters of 49 left above the certificate | 29 | At most f |
| Collectors say `Split` | From a real split to the certificate, ms | 127, or 41 by the old rule | At most 30 |
| Signers | Longest scan under `besiege`, 120 members with no work charged, ms | 140 | 53 |
| The earlier view | Longest lag of a node whose batches never come, ms | 83 | Under 35 |
| Hubs drop stragglers | Reports for 176 old polls, when a third wakes | 220 | 61 |

All together, in the first 3 s of each fault, with `measure --fleet --lie-late`. The last column also has e60e089e, which spaces polls on full processors, so its gain is not this entry's alone.

| Case | Before | With drafts of these changes | 57c92e87 |
|---|---|---|---|
| 600, 199 mixed liars | 1,189 / 3,461 | | 199 / 1,750 |
| 600, 199 part time | 444 / 2,495 | | 281 / 1,717 |
| 200, 66 part time, four seeds | 162-341 / 1,031-1,533 | 130-194 / 952-1,308 | |
| 200, 66 mixed liars, four seeds | 79-111 / 630-765 | 84-116 / 589-638 | |
| 200 as the mixed fleet, at fibre sites | 278 / 605 | 108 / 621 | |

## What failed

- **An earlier hedge** when at most f answers are above the snapshot (c825d9f1). False votes put a hedge off threefold, but mending that gave 83 and 113 against 136 and 110, and failed the tests of lossy hubs and of slow machines after a blackout.
- **A cutter that probes whenever many members are late.** Scans took 141 to 178 in three seeds against 136 to 258, and acknowledgments 40 to 110 more in each. It was one line, and was not committed.

## Lie by lie

Each of 64 lies was told by 39 of 120 for 3 s, with a draft: `--fleet -n 120 --poll-block 15 --poll-gap 60ms --value-bytes 3900 --work 2 --start-speedup 4 --settle 2s --warm-up 2s --drain 2s --lie-late`.
Calm is 52 / 358, and mixed liars cost 66 / 593. Twenty lies cost over twice calm, as many as before. These cost most:

| Lie | Draft | Last commit above | What it costs |
|---|---|---|---|
| `corrupt` | 542 / 1,907 | 361 / 1,771 | Most voters fetch, and the cutter and the collectors fall behind in answering |
| `flood-polls` | 414 / 2,294 | 243 / 1,432 | Twice the messages at every node |
| `flush` | 215 / 1,990 | | Its victim reads messages ever later, and had an update unfinished after 2 s |
| `besiege` | The victim's scans stop | 66 / 718 | The victim's updates still take 1.9 s |
| `half-spread`, `garble`, `flood-entries`, `twins` | 100-184 / 1,280-1,425 | | |

## Still open

- **The longest update among mixed liars** was 1.9 s on the fleet, with or without the first draft. Its node kept up with every round, so cuts had left it out. We do not know why.
- **Part-time members still cost more than dead ones.** Cuts name entries that few hold, hundreds of voters ask the cutter, and its answers take 70 to 160 ms. Stand-ins then cut rivals.
