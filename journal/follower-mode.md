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

### On a quiet machine it failed again

Rounds are quicker there, so more datagrams are stuck. Both seeds failed in CI. Each row is a batch of four to eight runs at a time, with a log of every frame.

| Build | Runs that failed | What the logs showed |
|---|---|---|
| As above | 1 of 16 | A tunnel that a datagram had accepted was closed 8 s after its dial, before its stream was up. The next came 10 s later |
| An acceptance counts as a sign of life | 6 of 18 | The scan's poll was asked again for good. The gateway counted tags as delivered that had left as datagrams, so it took one further voter's tag for enough. Under load, the next scan's poll hides this |
| And it forgets a voter's answered poll that is asked again | 1 of 8 | A tunnel lost its first messages, most likely to the slow handshake, and the next went to a voter that needed another handshake |
| And a tunnel that loses a message is opened once more to the same voter, in the stream | 0 of 8 | First scans took 17 to 26 s |

Our first guess for the second row was R17, since a view took over 5 s. That was wrong: an undated poll ends, and a new one begins. The second row's runs had that useless change too.
Eight runs do not show that it never fails.

### A second reading

Another model read those three cures, and gave each a test that fails without it: `a_tunnel_that_is_accepted_late_still_has_its_time_for_a_handshake`, `a_poll_that_is_made_again_after_its_answer_waits_for_a_whole_quorum` and `a_slow_handshake_is_not_begun_again_with_the_next_voter`. It found two more faults.

| Fault | Cure |
|---|---|
| With the first cure in place, its test still failed in three seeds of four. Among few voters, the search for a second one came round to the first, and closed a link that had been silent for 4 s | The search spares the upstream's link |
| The certificate that goes ahead of a view was a datagram, and stuck with the rest. A view of over 5 s was then never dated | It enters the stream before its view |

First scans then took 16.6 to 19.4 s in four runs, on a busy machine. In one traced run the voter left 2.3 s after its link shrank. The datagrams of those seconds took until 17 s to pass, and left each new connection a sixteenth of the link meanwhile.
So the handshake took 6 s, and a view of 2 s took 3 more. **That backlog is the cause, and it stays.** Only leaving sooner would shorten it, which would also take out voters that have merely paused. That was not tried.

### And still in one run of twenty

With the log of every frame again, all three failures that we read had lost their first tunnel, and the next came 11 to 16 s later. The stale traffic is worse than we had thought: the voter's own word that it is away waits in its uplink's queues for 1 to 8 s, or more, and peers go on sending meanwhile.

| What the logs showed | Cure |
|---|---|
| In two, the upstream's connection ended a few seconds after it had begun a view, and none of that view arrived. Its share of the link was too small to open the window in that time, so the kernel gave up | A connection with an end that is away has 12 s. Its tunnel has pings of its own |
| Every old datagram made the voter reset its connection to that sender, once a second, unless a tunnel had been accepted. A handshake takes 4 s there, so requests in the stream seldom got through | It spares the voters that it has asked in the stream |

| 40 runs each, side by side on a busy machine | Failed | Median first scan | Longest that passed |
|---|---|---|---|
| Before | 2 | 18.6 s | 23.4 s |
| Both cures | 0 | 20.2 s | 23.3 s |

So they do not shorten the usual wait, which is one or two views at a third of the link. Four runs with only the second took 16 to 24 s, and the first was not run alone. The counts are too small to prove a gain by themselves.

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

Of [mixed seeds](bugs/late-mixed-seeds.md) 0 to 1,499, the lifeline had 772, 1202, 1389 and 1400 late, by up to 3.2 s. With 7fedf7d9, 673, 1152 and 1389 were, by up to 1.4 s. That range has not been run since.
Seeds 673 and 1389 are [traced there](bugs/late-mixed-seeds.md#waits-that-an-outage-has-stretched). Seed 1152 now passes, with no change that was aimed at it, and was not traced.

At d05d5ef3, seeds 275 and 1052 also failed as `uncertified`: a scan got a view for which the simulator had seen no quorum's votes sent. **Both answers were right.** In the replays, a whole quorum of correct voters named that view in their answers to polls (R18): 11 of 16, and 9 of 13.
The check counts only shares that it has seen sent, and two of the 11 and one of the 9 sent none. In seed 275, both had synced their votes just before they named them. Three voters had just gone away there, and a share for one of those is dropped, which we take for the reason.
`Voter::send` now names a further collector when all of its own are away. The check is unchanged.

## On real processes

Among 16 voters of which five had 200 kbit/s, the checked load passed, and so did `stillframe-chaos slow-link`, with first scans of 16 s. Among 100, of which 33 said falsely that they lag, one on 500 kbit/s finished all 18 of its calls. Among 13, one on 200 kbit/s failed no call from 8 s after its link shrank, both as the only voter of this release among those of 0.4.1, and the other way round.

## Among 600 real voters

These are the 28 thin sites of [the mixed fleet's runs](polls-on-uneven-machines.md), three of each build in turn. The new build had this design as of 202a7990. Pairs are p50 / p99, in ms.

| | Scans | Acknowledgments | Calls that failed in the 8 s of warm-up | And in the next 12 s |
|---|---|---|---|---|
| 0.4.1 | 1,996-2,136 / 3,258-4,162 | 2,786-2,952 / 4,108, 4,260 and over 1% failed | 2,431 to 2,613 | 3 to 107 |
| Follower mode | 586-615 / 1,360-1,594 | 1,443-1,496 / 2,416-2,799 | 968 to 1,376 | 20, 0 and 0 |
| The aim | 1,200 | 2,000 | None | None |

**So the aim is missed.** Among 28 histories of thin sites from two runs, no scan failed. But the first view came after 2.9 to 4.7 s, and the first update ended after 5.2 to 7.5 s, so those of the first 0.5 to 2.7 s timed out.
The simulator is kinder because its rounds take 130 ms, and the real ones about 400. A fibre site's first update takes 1.4 to 1.7 s there.

| Stage | Its least time on this fleet, by arithmetic |
|---|---|
| The takes' rounds, and then the first wave of values | 1.2 s |
| Seeing that it has missed that wave, and a handshake | 1.3 s |
| The first view, which shows the take, and a second, after which it may write (R23) | 1.2 s |
| The entry's way up, its round, and the view that shows it | 1.3 s |

That is 5 s, of the 4.75 allowed. **A voter that meets the flood cannot meet the aim.** It would have to leave before the load begins, or hold its slot by then.

**They came back, and failed again.** In the one run of 80 s, 15 of the 28 failed their calls for a further 2 to 5 s each, all after the 19 s for which a voter stays away at least. No log was kept, so that they returned is our inference.
Four thin sites share a line of 12 Mbit/s, where the probe asks for about 19. We think that it passed because TLS hands its small pieces on together, which hides their gaps. Runs of 20 s cannot show this, and nor can the simulator.
A voter then also stayed out while most pieces of its large views came more slowly than the rounds need, which [was not enough](#they-still-came-back). And each relapse puts the next try off four times as long, up to 19 minutes among 600, where that was one.

In one further run, whose nodes started late, the thin sites were still catching up when the load began, and failed calls for 8 to 20 s. That was not traced.

### They still came back

In a run of 100 s they returned every 35 to 75 s, at all seven machines, and 1,938 of their 70,000 calls failed after the warm-up. A view among 600 voters has five or six pieces, and the rule judged only views of seven or more.

| Rule | Result |
|---|---|
| Over half of the last 32 gaps between pieces are slow, in any views of four pieces or more | **No gain** in a run of 70 s: 1,457 thin calls failed. Its log showed that pieces are read in pairs, so that a thin link has only 42% of slow gaps |
| A third are slow, and that holds for 10 s, or until hardly any is | Replayed on that log's 6,314 verdicts, no thin voter would ever have been free to probe. The starved ones on good links would |

That held [on 600 sites for 80 s](results-of-0.5.md#every-run-on-the-mixed-fleet).

**The second rule has not run on real links itself.**

A voter in follower mode also saved each view that it was fed, since the check of its disk took it for idle. That was 3.3 MB a second among 600, and is now 22 KB.

By its code, the probe allowed only the round trip from before the voter left, so a link that had become longer should have failed it. It now allows the quickest of the tunnels.
`one_whose_link_has_become_longer_and_has_room_votes_again` shows that among 31 voters: it returns in 5 s, and without the change not in 40. The test's first form had 10, whose probe has time to spare, and showed nothing.

## What became worse

- A thin voter's longest call across a change of the roster was under 15 s in 0.4.1, and still is under wire version 8. Under version 9 it must take its slot again, and the call is longer: `known_issue_a_thin_voter_takes_its_slot_slowly_when_the_roster_changes`.
- When follower mode came back, the median update of starved voters as a load begins went from 4.5 s to a timeout, in `starved_machines_serve_most_of_their_updates_as_a_load_begins`.
- A model tester ran 7 real voters, one on 400 kbit/s, once each. That one failed none of 147 calls with 0.4.1 everywhere, none of 174 with this release, and none of 136 as the only old voter. As the only new one it failed 5 of 112.

## Observers

An observer takes the feed whenever wire version 9 is in force, since every voter then has one. Under version 8 it asks as a light site does, so sites can be upgraded in any order. The setting `peers.feed` went.
The price is that an observer now receives every view, asked for or not. A reader on a metered link should be a light site.

## What went, and what came

| In the sources of core, node and wire | Lines that went | Lines that came | Named durations |
|---|---|---|---|
| ca2fbd79: the lifeline's transfer, race, errands and remnants, and the carried scans | 1,396 | 2,295 | 8 more |
| Skipping, with its resets in the transport and the stripes of a fetched view. The cures above, up to the observers | 424 | 297 | 5 fewer |

So there are two client paths, but **the code has grown by about 770 lines, and by three durations.** Four of the feed's durations have since been merged into the shared ones, which removed no timer.
The tunnel, with its order and its window, takes about 700 lines. The voter's host, roll call and link delay take 330, and the way through sponsors 170.
That way was kept: without it, a thin voter that is upgraded before the rest finishes nothing until they follow. It can go with wire version 8, and so can the sponsors' answers and `Message::Skipping`.
A model tester restored 0.4.1's tests of lying sponsors for it, and two failed. A voter asked the same two silent sponsors after each return, and never left one that sent a piece every 4 s. It now begins at a random one, and gives a view 20 s at first.
A voter of 0.4.1 that skips now gets no reset from its peers, which by its code costs it 2 s.

## Next

1. Run the mixed fleet for 80 s, to see that thin voters stay out by the new rule.
2. Let a voter probe its link as it starts, and begin in follower mode if the fleet's polls alone would fill it. Its first update would then be a follower's. The price is a voter fewer in an idle fleet.
3. Where a view takes 8 s, the follower still races a correct upstream about once a view, which wastes a part of the link.
4. `degraded`, which was the draft, is still needed by a bare quorum. It can go once repeats pass one gate.
5. A voter's feeder runs on the rounds' thread, and only the eight tunnels bound it. Give its seats the guests' rations.
6. A subscriber whose base its upstream has forgotten gets every value again, where the lifeline sent only the slots that had changed.
7. A follower's view of over 5 s is never dated, since its certificate comes after it.
