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
| Polls, and opening a tunnel | Datagrams, which no lost packet of a view holds up. Once those are late, the stream | Only one of the two: see [below](#the-stall-for-which-it-was-taken-out) |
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

## The stall for which it was taken out

The first version, 7fedf7d9, was reverted. `stillframe-chaos --nodes 16 slow-link` failed in three runs of four: the slow voter left the rounds, and then heard no quorum for 30 s.
We suspected the last changes to the probe. **That was wrong.** A log of every frame showed that the test's proxies, like a router with fair queues, keep a queue for each flow. The 2 to 5 s before the voter left had filled those with over 20 s of datagrams, which no reset empties.
The lifeline used only TCP, and so passed them. The simulator has no such queue. Three things followed:

| What the log showed | Cure |
|---|---|
| Views came by TCP, but no poll's tags did, and in one run no acceptance of a tunnel for 22 s | A poll that is asked again goes in the stream, and so do later ones until a datagram's tags come. After a second with no tunnel, one further voter every 2 s is asked in the stream |
| 3 s after its first view the voter took the silence for a lost quorum, and came back into the flood | Silence counts only once the rounds' old messages have stopped |
| A request for an earlier tunnel came out of the queue, and replaced the one that worked | Tunnels are numbered, and an earlier one replaces none |

`it_serves_while_all_datagrams_are_stuck_behind_those_of_the_rounds` loses every such datagram. With all three cures, `slow-link` passed in 6 runs of 6 on a machine with a load of 150 to 200, with first scans of 19 to 23 s. The lifeline had 16 to 20.
Those are about 4 s to leave, 4 for a handshake, and two views at a third of the link.

**Opening every tunnel in the stream** passed `slow-link` too, in 6 runs of 6. But on a link with one queue the acceptance then waits behind values: the longest call across a change of the roster went from 15 s to 24.
Its code was not kept. It differs only in `Frame::lane`, and in asking one voter a second.

## The first calls of a load

Each row adds one change to the last. These are the 30 thin voters of the 600 [below](#in-the-simulator), with `--warm-up 0s --span 2s`, one run each. A call times out at 4,750.

| In ms | Scan p50 / longest | Update p50 / longest |
|---|---|---|
| No skipping, and tunnels opened in the stream | 3,444 / 5,587 | 5,898 / 7,937 |
| It leaves after 0.5 to 0.75 s with no new view, where that was 1.75 | 2,094 / 3,643 | 4,535 / 6,062 |
| Tunnels open by datagram again, and the three changes that follow | 1,488 / 3,090 | 3,061 / 4,643 |

- **It signed a second take as it left,** and that undid the first, which the rounds had certified (R23). That cost seven of nine traced voters about a second.
- **The first view had each value packed by itself:** about 450 KB, where a difference of every value has 200. A cell with no earlier value is now packed against the one before it. Followers gain the same.
- Its request for a tunnel waited behind its word to 599 peers.

Together, those three took the longest call among 50 voters, with a twelfth of the link, from 3.5-5.2 s to 3.0-4.5 in four seeds. That is `no_call_times_out_when_a_load_begins`. They were not measured apart.

**When to leave.** Thin voters' snapshots stood still while 14 rounds went by. Cellular ones fell up to 6 rounds behind too, but gained a view in almost every quarter of a second. So the sign is a snapshot that stands still, three rounds behind, while stale bundles come.
On a real link two dozen connections share the queue, so we expect no bundle to end in time to show that. A voter that has said that its link is slow therefore needs no such proof, and waits a quarter of a second more. In the run above, all 30 thin voters left, and none of the 120 cellular ones.
With a fixed wait, a voter that was 400 ms away left again after each return, before it could fetch its first view. The wait is now at least three round trips.

**Two other things wasted the link.** A voter blamed its gateway for answers that its own queue had delayed, and dialled one voter after another. And it sent every poll twice, since the queue made its link look far. Neither happens now while views are flowing.

**A voter that is called back** says at once that it is slow. But its peers waited for it only once the dead counted as absent, 2.5 s after they died, and their repeats had filled its link by then: a call took up to 6.3 s, by when it came back. Whoever has called now waits at once.

## In the simulator

`stillframe-sim measure -n 600 --telemetry --link-mbit 100 --thin 5% --cellular 20% --slow-uplinks --wire-version 9 --settle 2s`, one run of each. Work is free there, and TCP has no congestion control.

| Thin voters' calls, in ms | Scan p50 / p99 | Acknowledgment p50 / p99 | The oldest slot's age in everyone's scans, p99 |
|---|---|---|---|
| The lifeline, with `--warm-up 5s --span 3s` | 2,388 / 3,393 | 2,935 / over 1% had not ended | 2,135 |
| The feed, the same | 619 / 905 | 1,162 / 1,930 | 1,249 |

Both runs were of 7fedf7d9 or its drafts. Fibre sites' acknowledgment p99 was 249 ms in the first run and 309 in the second, but other changes lie between them.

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
`Voter::send` now names a further collector when all of its own are away. The check is unchanged.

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
