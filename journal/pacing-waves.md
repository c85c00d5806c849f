# Pacing waves

A wave puts 4.8 MB through each machine of the fleet at once, and I guessed that scans wait behind it. Figures are as in [hubs](hubs.md).

| Option | Scans | Updates |
|---|---|---|
| All rows sign together | 68/133 | 392/661 |
| Rows sign in turn over 60% of the period (c81c2a8) | 80/164 | 533/816 |
| The same over 100% | 78/218 | 517/825 |
| A later build, unpaced | 67/129 | 412/737 |
| The same, each relay spreading its sends over 40% (`tuning.relay_percent`) | 64/121 | 440/693 |

The guess was wrong: the machines lack processor time, and not room in a queue. Signing in turn put the votes on top of the spreading, and stretched them from 121 ms
to 200. Spreading the sends gains less than the noise, and makes the median update 30 ms slower. That changed later.

## Where a round's 240 ms go

Medians, in ms from the cut: owners sign at -113, relays send at -80, bundles arrive at -63 (p90 -26), the cut arrives at 15, the seal is made at 54, the
certificate at 97, and the view is adopted at 121. An idle round takes 76 from the cut. An update waits half a round and then a whole one. One to four percent of
owners miss each cut, which puts a further round into p99. That is why updates miss their target, and are slower than under a lead.

## Pacing again, once hubs took turns

The standing hubs had hidden the gain. Each row is one run of 7 or 8 s, on the set of machines named. The code with all these switches and a trace is 40eb012.

| Set | Change | Scans | Updates | Kept |
|---|---|---|---|---|
| 1 | The last release | 69/156 | 383/672 | |
| 1 | Hubs by turns, no pacing | 58/214 | 458/904 | |
| 1 | Late owners are awaited and may sign, and the cutter waits longer | 57/140 | 440/803 | |
| 1 | Pacing at 50% | 55/118 | 460/848 | |
| 1 | No pacing, driver at nice 0 | 64/171 | 434/828 | No |
| 2 | The last release | 67/122 | 338/537 | |
| 2 | Pacing at 50%; no cut in a lull of a steady wave | 49/114 | 407/731 | The lull |
| 2 | The same, cut soon after two thirds are in, stragglers relayed sooner | 51/126 | 404/770 | No |
| 2 | Pacing at 50%, late owners awaited, stragglers relayed sooner, a longer wait | 50/108 | 398/723 | |
| 2 | Pacing at 25%, nice 3, an earlier cut | 53/107 | 378/694 | |
| 2 | Pacing at 80%, an earlier cut | 48/104 | 437/829 | No |
| 3 | The last release | 67/133 | 337/550 | |
| 3 | Pacing at 30%, late owners awaited, stragglers relayed sooner | 50/105 | 378/659 | The pacing. The other two showed no gain of their own |
| 3 | The same, and the cutter asks its row mates earlier and more often | 49/108 | 393/698 | No |
| 3 | The same, but relays serve the cutter first and it has two sources a row | 50/104 | 379/642 | No: within the noise |
| 3 | Both, with the cutter served in the middle | 49/111 | 404/737 | No |
| 3 | Both, with no pacing | 51/147 | 394/793 | No |

On set 1, one round in six left out half of the owners: the cutter's own machine stood still for two lingers, and it took that for the wave's end. Those rounds were three
quarters of all misses. A cutter now waits a whole step if most of a steady wave is missing.

**The bottleneck of updates.** A round takes 247 ms: 28 from signing to relaying, 85 more to the cut, and 128 from the cut to the view. Three or four owners in a hundred still miss each cut,
though they signed in time, because some machine on their way was late. Each waits a further round, so p99 is nearly three rounds. With no scans at all it is 615. Waiting longer for them and
cutting sooner both came out even, and so did two ways of getting late entries to the cutter. The release's lead took claims from every owner directly, and missed few.
To reach 300 a round would have to take 120 ms, and on these machines the wave's bytes alone keep the tunnels busy for 60.

## A quorum that needs its slowest members

`a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips` has 11 of 16 members up, five of them on 500 ms links. It failed at 5.3 s against 5. Shorter probes (5.6),
shorter relay waits (6.9) and both (6.3) did not help. The longest update in each of 12 or 24 seeds, each change on top of the last:

| Change | Seconds |
|---|---|
| None | 4.9 to 8.4 |
| A member is slow if it is slower than the quickest quorum | 4.0 to 8.3: pings remembered a quick round trip for 10 to 17 s |
| The quickest of the last eight pings counts, and a slow source is better than a dead one | 3.6 to 6.0 |
| While a quorum needs slow voters, a cut takes only earlier rounds' entries | 3.4 to 6.1, and 3.4 to 4.4 in the test's four seeds |

Slow voters had been fetching each cut's newest entries, so every cut took two rounds. Two of the twelve seeds are still over the test's limit. The tests of slow links sit close to
their limits, and several went either way with unrelated changes. Two fixes gave them room: a source is no longer left over a slow owner's entry (longest update 1,200 to 1,420 ms
before, 990 to 1,090 after), and a member that skips fetches each view from several peers (3.3 s to 2.0).

## Open

When the load begins, a machine that is short of processor time can fall two or more rounds behind, and then needs about 3 s to catch up. In two of those runs a few updates timed out there.
