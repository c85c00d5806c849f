# A voter that cannot keep up takes the feed

**Decision.** Such a voter runs the [follower](followers.md) with its own kernel, over tunnels among the peers' messages. That replaces the [lifeline](thin-voters.md), which fetched one whole view at a time from a sponsor.

## The problem

Among 600 voters, one on 3 Mbit/s had a view every 1.8 s, and its value was up to 9 s old in everyone's scans. The lifeline sent whole values, and did one thing at a time: poll, fetch, sign.
It also had its own answer to each question that a follower answers: whom to ask, when to ask another, and when to sign.

## The design, and what else was weighed

| Question | Chosen | Rejected |
|---|---|---|
| Whose kernel? | The voter's own, behind the trait `Host`. Its key keeps one signer, lock and log | A guest's kernel beside it, which would be a second signer |
| Which connections? | The peers', so that relays, the checks for twins and the simulator's links all apply | The feeder's port. A voter behind NAT could not be an upstream, and each voter would need a guest's driver |
| Loss and order | Messages are numbered, and a tunnel that loses one is closed. The follower already copes with that | Sending again, which is a second TCP |
| Who holds the scans? | The scanner lends its `Freshness` to the follower, and takes it back. The kernel still pairs each scan with its poll | Passing scans and answers between the threads, where a slip would be a stale answer |
| Polls | Datagrams, which no lost packet of a view holds up | In the stream |
| Drafts | None. R18 allows a voter only its own vote's | With them, a voter that was called back lacked the last certified view, since its upstream had sent the open round's draft instead |
| Among voters of 0.4.1 | One sponsor at a time, with no race and no helper, until any voter accepts a tunnel | Staying in the rounds, where it finishes nothing. An order for the upgrade |

## What failed, and wrong guesses

- **That the follower's judgment of upstreams would do.** Where a view takes seconds, it raced, and each race left more in the link's queue. On 130 kbit/s, calls took 26 s. The voter now says how much delay its own link explains, from pings to its gateway, and they take under 10.
- **That a certificate can follow its view.** After a view of over 5 s, no poll dates it (R17), so no scan ever ended. Each is also sent ahead, as a datagram.
- **That TCP would queue a view.** The transport drops what has waited for seconds, so the tunnel has a window of a second's bytes.
- **The quickest receipt as the round trip.** On a link that is always full, that has queued too, and the feeder kept two views in the queue. It counts as 400 ms at most.
- **A probe with the rounds' pace still unmeasured** passed on 200 kbit/s, and so did one that was allowed a round trip from the time of the flood.
- **A voter that was called back waited for its turn.** It took the round for new, since its view was, and so let a stand-in's cut wait for 2.7 s.
- **Dropping the return when rounds stop.** A twin that went away in the only cutter's name then stalled the fleet for 5 s. One caller is now believed if the feed shows no new round.
- **A far gateway's distance** looked like a queue, and kept a voter out for good. Each tunnel has its own quickest round trip.
- **A probe's deadline alone.** On a far link it is mostly round trips, so 3 Mbit/s passed among 64 voters whose waves need more. The gaps between its pieces now count too.
- **Making a view of over 2 s wait for the last one's receipt,** and holding the first subscription back for the first poll, did not shorten a change of the roster.

## In the simulator

`stillframe-sim measure -n 600 --telemetry --link-mbit 100 --thin 5% --cellular 20% --slow-uplinks --wire-version 9 --settle 2s`, one run of each. Work is free there, and TCP has no congestion control.

| Thin voters' calls, in ms | Scan p50 / p99 | Acknowledgment p50 / p99 | The oldest slot's age in everyone's scans, p99 |
|---|---|---|---|
| The lifeline, with `--warm-up 5s --span 3s` | 2,388 / 3,393 | 2,935 / over 1% had not ended | 2,135 |
| The feed, the same | 619 / 905 | 1,162 / 1,930 | 1,249 |
| The feed, with `--warm-up 0s --span 2s`: the load's first calls | 3,377 / 4,806 | 5,862 / 6,973 | |

So **the first updates of a load still pass the default timeout.** The feed's runs were before the last changes to the probe. Fibre sites' acknowledgment p99 was 249 ms in the first run and 309 in the second, but other changes lie between them.

A thin voter leaves about 1.5 s after the load begins. Its first view is whole, and comes 1.6 s later. Its first entry then only takes the slot, so the first update needs several more views.

With `--mixed-fleet`, which charges for work, the whole fleet made under 2 rounds a second in its first 10 s. Thin voters' updates then failed with the lifeline and with an early draft of this design, whose scans were worse. That has not been run again.

| Among few | The lifeline | Now |
|---|---|---|
| A view of six changing values of 60 KB, on 200 kbit/s, which needs 14.4 s | Over 20 s | Under 20 s |
| The longest call across a change of the roster, under wire version 9. The aim is 15 s | 16.4 s | 15.4 s |
| The longest call in a quorum that needs the voter, under that version | 5.9 s | Under 4.75 s |

Of [mixed seeds](bugs/late-mixed-seeds.md) 0 to 1,499, the lifeline had 772, 1202, 1389 and 1400 late, by up to 3.2 s. Now 673, 1152 and 1389 are, by up to 1.4 s. The first two are not traced.
In 1389 a hidden voter leaves just after an outage, and then takes 6 s to ask the other hidden voters again for the answers that its start needs.

At d05d5ef3, seeds 275 and 1052 also failed as `uncertified`: a scan got a view for which the simulator had seen no quorum's votes sent. **Both answers were right.** In the replays, a whole quorum of correct voters named that view in their answers to polls (R18): 11 of 16, and 9 of 13.
The check counts only shares that it has seen sent, and two of the 11 and one of the 9 sent none. In seed 275, both had synced their votes just before they named them. Three voters had just gone away there, and a share for one of those is dropped, which we take for the reason.
The check is unchanged, so other seeds can raise the same false alarm. The cure is in `Voter::send`, which should name a further collector when all of its own are away.

## On real processes

Among 16 voters of which five had 200 kbit/s, the checked load passed, and so did `stillframe-chaos slow-link`, with first scans of 16 s. Among 100, of which 33 said falsely that they lag, one on 500 kbit/s finished all 18 of its calls. Among 13, one on 200 kbit/s failed no call from 8 s after its link shrank, both as the only voter of this release among those of 0.4.1, and the other way round.

## What went, and what came

`lifeline`'s transfer, race, errands and remnants went, with the carried scans: 1,397 lines. But 2,271 came, so **the code has grown**, and core and node have nine more named durations.
The tunnel, with its order and its window, takes about 700 lines. The voter's host, roll call and link delay take 330, and the way through sponsors 170. That and the sponsors' answers can go with wire version 8.

## Next

1. Delete skipping, and keep its test for stale bundles as a sign in `lag`. Leave sooner: a link that is still bringing the bundles of certified rounds need not wait a second.
2. `degraded`, which was the draft, is still needed by a bare quorum. It can go once repeats pass one gate.
3. A voter's feeder runs on the rounds' thread, and only the eight tunnels bound it. Give its seats the guests' rations.
4. A subscriber whose base its upstream has forgotten gets every value again, where the lifeline sent only the slots that had changed.
5. A follower's view of over 5 s is never dated, since its certificate comes after it.
6. Observers take the feed only with `peers.feed`.
