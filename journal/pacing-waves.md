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
to 200. Spreading the sends gains less than the noise, and makes the median update 30 ms slower, so it is off.

## Where a round's 240 ms go

Medians, in ms from the cut: owners sign at -113, relays send at -80, bundles arrive at -63 (p90 -26), the cut arrives at 15, the seal is made at 54, the
certificate at 97, and the view is adopted at 121. An idle round takes 76 from the cut. An update waits half a round and then a whole one. One to four percent of
owners miss each cut, which puts a further round into p99. That is why updates miss their target, and are slower than under a lead.

## Open: a quorum that needs its slowest members

`a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips` fails, at 5.3 s against 5. There every member's round trip is over 50 ms, so none counts as slow,
and two slow cutters in a row take 2.5 s each. Tried: judging slowness against the quickest quorum (5.0 to 5.7, and another test fails), shorter probes (5.6),
shorter relay waits (6.9) and both (6.3).

A round takes 1.1 s if its cutter is quick, and a slow owner waits for three or four. The longest update in each of 24 seeds, each change on top of the last:

| Change | Seconds |
|---|---|
| None | 4.9 to 8.4 |
| A member is slow if it is slower than the quickest quorum | 4.0 to 8.3: pings remember a quick round trip for 10 to 17 s |
| Echoes measure the quickest round trip afresh | 3.5 to 14.4: nodes kept a dead source where all others in its row were slow |
| An absent peer ranks below a slow one | 3.5 to 5.2 |

None of these is in. With all three, scans still passed their limit of 2.5 s in a third of the seeds, and three other tests failed.
