# Backing off: lateness makes less work

The second design here is in the product. The first lost.

**The problem.** A voter that is short of processor time, or on a link that has just become thin, got more work for being late. With f of 28 real nodes dead and two more held to 2% of a core,
a third to nine tenths of all updates timed out. Each of those two sent 400 datagrams a second, mostly for polls, and spent 16 ms on a round that takes 7. In the simulator, one round had six rival cuts, and the starved voters vouched for several.

All simulated figures are from `stillframe-sim stalls`, which was built for this. They give the share of calls that took over 5 s, and the longest wait of the median seed.

## The second design

Rounds pace themselves: one is open at a time, so a starved fleet has fewer of them. Polls come at the clients' rate, and each question wakes a whole block. So polls take their pace from the rounds too.

1. **The rounds' delay** (`base/delay.rs`) is the time from a node's first share to the certificate, less three round trips, two syncs and 250 ms. It grows while a round is open. It shows a full processor or link at any voter that the rounds need,
   and every node sees much the same. That matters, since one scanner that does not gather costs every voter a question for each of its scans. One slow round alone gets 500 ms more, since it is most likely a cutter's fault.
2. **Polls are gathered** for a third of the delay, up to 200 ms. Meanwhile a scanner asks one hub a block, only at the gathered turns, and asks the voters itself a sixteenth as often.
3. **Waits follow the newest round** while there is a delay. They follow only the time from a vote to its certificate, which no cutter can stretch.
4. **Loss turns all that off.** A node whose pings to two peers that are up have lately been lost has no delay.
5. **A large fleet spaces its polls only while rounds end over 750 ms apart,** or after a blackout, as a load begins, or while its own timers are late on end. Before, a third of the healthy sites in a calm fleet of 600 did so, since their processors are full while each wave passes.
   Alone, in one seed of `measure --mixed-fleet`, that took the quick sites' scan p99 from 259 ms to 232, but their update p99 from 839 to 911. That is no clear gain.
   But on 600 real sites, a few starved machines set the scans' p99 by their own spacing. Rounds there take 345 to 550 ms, so a first bound of 500 ms was too close.

## The table

Eight seeds each, or twelve for the last row. The two builds also differ by three small changes to the waves and the choice of hubs.

| Stall | Before | After |
|---|---|---|
| `processor/bare-quorum` | 13%, 6.0 s | None, 1.9 s |
| `processor/two-needed` | 56%, 14.8 s | Under 0.1%, 3.7 s |
| `processor/half` | None, 2.9 s | None, 2.2 s |
| `processor/starved-machines` | 2.1%, 6.5 s | 1.7%, 7.4 s |
| `processor/onset` | 1.2%, 6.7 s | 1.3%, 7.2 s |
| `link/needed-becomes-thin` | 34%, 8.2 s | None, 4.2 s |
| `link/thin-quorum` | 28%, 12.5 s | 3.5%, 7.7 s |
| `link/lossy` | None, 4.1 s | **3.1%**, 4.6 s |
| `link/thin-called-back` | 8.6%, 5.3 s | 2.6%, 4.9 s |

## What kept it out at first

| Test | Cause | Cure |
|---|---|---|
| `the_wire_version_goes_up_and_down_among_faults_and_liars`, seed 78 | [A bug in the folder's note](bugs/displaced-in-a-switch.md), which the seed's new course met | That bug is fixed |
| `a_quorum_that_needs_it_goes_at_a_pace_that_its_link_can_carry` | A call took 4.89 s, where 4.75 are allowed, since the thin voter was called back slowly | [Follower mode](follower-mode.md) |
| `known_issue_very_far_links_stay_slow_after_they_clear` | 13 of 96 seeds were late, where 12 are allowed. At round trips of 600 ms, one repeat passed for a delay | The third round trip, which is the least of late |

**One cost remains.** `link/lossy` had three late seeds of eight with the design, and none without it. A bare quorum waits for any one voter that overlooks the loss, and so stretches its waits.
Judging loss over 48 pings in place of 16 left one late seed, with 6.8 s against 8.9. Pinging four times as often during a delay added nothing to that.

## What it replaces

| Damper | Without it | Verdict |
|---|---|---|
| The ration of answers to recaps on a full processor | The tests of `surges.rs` on recovery pass, and both rows of starved quorums stay free of late calls | Deleted |
| The scanner's gap while polls stall | The same. But it also acts where no round is open, or where loss has turned the delay off. Without both dampers, `link/lossy` took 6.8 s against 4.7 | Kept |
| The scanner's own strain, and a large fleet's spacing | [See below](#what-failed) | Kept |

## On real processes

28 voters had 30 updates and 7.5 scans a second each, and used 14% of a core each. Cgroups then limited them for 15 s. These are the updates that failed at sites with no limit, or at all sites if all had one.
Each row is from three runs in turn on an idle 32-core machine, with both programs built without link-time optimization. A call also counts as failed if its client already had 700 waiting at that node.

| Case | 0.4.1 | Without this design (bee76f96) | With a draft of it |
|---|---|---|---|
| All on 7% of a core | None | None | |
| All on 3%, from the load's start | 1.8, 0, 0.8% | 4.4, 4.8, 4.1% | |
| | 0.4, 0.4, 0% | | 1.0, 0, 0.9% |
| All on 3%, after 46 s of load | 0, 0, 1.1% | **3.1, 10.7, 12.8%** | |
| f dead, and two on 2% | 67, 71, 19% | | **35, 46, 26%** |

In the draft's second run of the last case, 16% of scans failed too, where 0.4.1 failed none. So the aim of 1% is missed there.
bee76f96 also used 4% more processor time than 0.4.1 over the runs.

These later runs had four to nine such fleets side by side on an idle 32-core machine, which makes the same work cost more. Each figure is the percentage of updates that failed in one run.

| Build | All on 3% | Of those, the timeouts | f dead, and two on 2% |
|---|---|---|---|
| 0.4.1 | 11.0, 6.5, 3.4, 0.9, 1.9, 3.5 | 4.2, 0.5, 0.1, 0, 0.4, 0.2 | 50, 56, 61, 55, 41, 38 |
| This release, with the delay held at zero | 13.6, 6.5, 5.7 | 3.2, 3.7, 1.8 | 69, 62, 67 |
| The same, with no reservations | 2.4, 12.1, 1.3 | 0.1, 7.6, 0 | |
| **With the design,** before its third round trip | 7.0, 0.3, 2.1 | 0.6, 0, 0.7 | **9, 17, 9** |
| The delay counts from the least round trips and syncs | 9.2, 2.2, 0.8 | 0.1, 0.1, 0 | 44, 25, 56 |
| That, and polls are gathered for the whole delay | 5.2, 2.4, 3.1 | 0.4, 0, 1.0 | 18, 21, 56 |

So the design brings the first case back to the level of 0.4.1. Most of what still fails there is at the three sites that are three times as busy. Their client threads fall seconds behind, in both releases.
The two variants that back off harder gain nothing there, and lose where the quorum is bare. We did not trace why.

**Why version 9 had made it worse** is likely, but not proved. Takes are over long before the limit begins. But a value that meets a reservation waits until the claims are certified, and only then is signed.
Under the limit, four updates in ten meet one, though a site reserves only once in 10 s. With no reservations, two runs of three had almost no timeouts, and so had one on a crowded machine, against 7% with them. The third run is unexplained.
An owner could sign its value in the round after its claims, without waiting for them. That would save a round whenever entries are a round late, and was not built.

**The roofline of the last case.** A starved voter has 20 ms a second. These figures are from a crowded machine. Its own clients take 6.4, polls 4.8, and rounds the other 8.6, at about 12 ms each. With no polls at all it could end 1.1 rounds a second.
An update takes two or three rounds, and one more if it meets a reservation. So that voter must also shed its own clients, or the timeout stays near. It also makes keys for handshakes with the dead, which take about 1 ms a second.

## What each part gains

These are from drafts, with three to eight seeds each.

| Late calls, and the median seed's longest wait | `processor/two-needed` | `link/thin-quorum` | `link/lossy` |
|---|---|---|---|
| Before | 54%, 11.2 s | 28%, 12.6 s | None, 4.1 s |
| Gathering and fewer hubs | 1 to 5%, 5.6 to 6.0 s | 30%, 12.6 s | |
| Gathering, and waits that follow the newest round | 0 to 3%, 4.2 to 4.6 s | 3%, 7.1 s | 31%, 8.5 s |
| All three | None, 3.5 s | 3%, 7.0 s | All, never |
| All three, the test for loss, and rare direct asks in place of none | None, 3.6 s | 2%, 6.6 s | 1%, 4.1 s |

## What failed

- **Backing stand-ins, reminders and recaps off by the delay** gained nothing once waits followed the newest round: 3.1 s against 3.4, and the same in three other rows. So no gate on repeats was built.
- **Deleting the scanner's own strain.** `processor/few-cores` went from 43% of late calls to 87%, and `processor/onset` from 0.3% to 8%. A voter whose polls fill its processor sends no share, so it measures no delay.
- **Deleting the spacing of a large fleet's polls.** 200 crowded voters took 5.1 s as a load began, where their test allows 3.5. The first wave is slow before any share is out.
- **Following the newest seal too** took `link/thin-quorum` to 0.7%. But a lying cutter sets that time, and could make the next round's steps 4 s.
- **Gathering by how long polls take** cut datagrams on real processes from 230 a second to 160, and the read thread's time by only a tenth. Its cost is mostly in waking.
- **A delay that only halves** never reached zero, so direct asks stayed rare, and a quorum that needs slow members took over five of their round trips for a scan.
- **A grace of 450 ms, and polls gathered for the whole delay.** `link/lossy` had no late seed of six, but `link/needed-becomes-thin` had two, with up to 8.1 s.
- **Judging loss by the peers that may be hubs** saw none behind NAT, where all but one are excused.

## A starved voter left the rounds too late

With skipping gone, `starved_machines_serve_most_of_their_updates_as_a_load_begins` failed, with or without this design. A voter left only after five looks, so that one pause would not send it away.
On those machines a look came every 1.5 s, so that took 7 s. These are single runs with the test's flags.

| It leaves | The starved voters' median update |
|---|---|
| With skipping, at eef1c366 | 4.5 s |
| After five looks | Timed out |
| Never for its processor | Timed out |
| After five looks, and its own polls are at most 1 s apart | Timed out |
| After three looks | 5.1 s |
| After two | 4.6 s |

A pause makes one late look, so a second one is enough. Over a tenth of those voters' calls still time out.

## Calls that lie unread

A call's timeout began when the node read it, and a starved node reads late. It now counts from the arrival that the kernel gives, if that is over half a second ago. While that queue stands, scans are refused
after a fifth of their timeout, and other calls after half (`api/src/backlog.rs`). A queue stands once a call that came while it was being worked off is late too, so one pause refuses only calls with no time left.

We also tried refusing calls at once wherever they lay unread for 50 ms on average, to leave a starved voter's time to the rounds. "Try refusing scans, or all calls" has the switches.
These fleets ran side by side on a machine with 5 to 15 runnable threads a core, so only columns compare, and roughly. Each figure is the percentage that failed in one run.

| f dead, and two on 2% | Updates at healthy sites | All calls | Scans at healthy sites |
|---|---|---|---|
| Nothing is refused | 62, 75, 28 | 50, 60, 22 | 0 |
| Scans are refused at once | 22, 18, 16 | 19, 16, 15 | 2 to 5 |
| All calls are | 19, 77, 68 | 19, 64, 57 | 0.3 to 1.4 |

| All calls | All on 3% | All on 1.5% |
|---|---|---|
| Nothing is refused | 4.9, 8.3, 0 | 30, 39 |
| **Only while the queue stands** | 3.2, 5.7, 0 | 24, 34 |

The starved voter's client thread took 5.6 to 6.6 of its 20 ms in every variant. We had guessed that a refusal costs a third of an answer, but the time goes on waking, system calls and cold memory.
Refusing scans at once did gain, and we did not trace how. It stays out: it is far from 1%, and it refused scans at nodes that would have served them, as it would at any node on half of what it uses.

## The release in turn with 0.4.1

These are 83b679ef and 0.4.1, both with link-time optimization, on an idle 32-core machine. The three cases ran side by side, three times for each build. Figures are percentages that failed. All histories passed.

| Case | | 0.4.1 | This release |
|---|---|---|---|
| All on 7%, half of what they use | All calls | 0, 0, 0 | 0, 0, 0 |
| f dead, and two on 2% | All calls | 35.5, 13.5, 13.2 | **6.4, 1.5, 9.4** |
| | Updates at healthy sites | 44, 16, 16 | 7.9, 1.8, 12.1 |
| | The longest call at a starved one, s | 6.2, 5.7, 5.7 | 5.6, 6.8, 5.6 |
| All on 2% | All calls | 15, 22, 29 | 13, 25, 25 |
| | Scans | 4, 5, 5 | **9, 21, 24** |
| | The longest call, s | 11.3, 11.8, 10.9 | **11.1, 12.0, 11.1** |

**The aim of 1% is missed in the second case.** In two runs, all failures at healthy sites began in the limit's first 4 s. A starved voter gave 5.6 ms a second to its clients, 4.8 to polls and 9 to the rounds, as in [the roofline](#on-real-processes).

**Counting the unread time did not end the late answers.** With all on 2%, it turned 700 to 2,800 calls a run into clear refusals, but as many calls failed in all, and more of them were scans. The client gives up at 12 s, so the latest may be later still.
We did not trace where those calls wait. A call that has timed out must queue for its connection's turn again, once to ask for its reason and once to send it, and that is our guess.

## What is left

- The client thread has no share of the processor. A call that has timed out still waits for its connection's turn, and for up to 200 ms for its reason, so a starved node answers late.
- Loss shows only after a few pings. That probably explains the late calls that are left in `link/lossy`.
- The degraded mode, the scanner's gap for a stall, the surge and the waits that follow a node's own lateness all stay.
- The runs on real processes above are from before follower mode, the third round trip and the longer memory of loss. The case with half of the processor time was not run again.

## The first design, which lost

It failed the test of a quorum that needs slow members, at seed 21, and made mixed seeds 1202 and 2088 late. Those failures were never traced. Its commits are 6c9f5710 to f90524a6, and b2e2cfa2 has its variants.
The history keeps them with no effect on the tree. Only the shared status, and the idea that waits follow the newest round, are in the product.

1. **No skipping.** A voter that could not carry the waves first skipped them, and left the rounds a second later. Now it only leaves. Fetching a view in stripes, and the transport's agreed resets, went with that.
2. **The quorum's delay** (`read/delay.rs`). As a hub, a node sees how late each voter answers, against that voter's own quickest. The delay is that of the slowest voter which a quorum needs. Polls are gathered for that long,
   and stand-ins, reminders and recaps wait twice as long. Meanwhile the waits follow the newest round, and not the usual one.
3. **The rounds' lag** (`read/lag.rs`) is how much longer the rounds wait for the processor than the read thread does. It replaces the scanner's strain, the spacing of a large fleet's polls, and the small rations of answers.
   A node that lags polls less often, and answers 16 questions in twice its lag. If a round needs it, it holds those answers for that time, which turns its lag into everyone's delay with no new message.
4. **Needless stand-ins wait.** With many voters gone, few of the rest can be faulty. Each stand-in beyond those waits four steps in place of one.
5. **Calls that time out together share one status.** Each had asked the round thread for its own.
6. **Late owners' leftover seals** no longer end a round before its wave. With ten part-time members of 31, one seed in six had an update p99 of 60 ms against 37. The worst of six is now 46.

### Its table

Eight seeds each, on this code or a late draft of it. Rows that are left out did not move by more than their seeds differ.

| Stall | Before | After |
|---|---|---|
| `processor/bare-quorum` | 19%, 7.2 s | None, 3.3 s |
| `processor/two-needed` | 55%, 13.2 s | 0.7%, 5.4 s |
| `processor/starved-machines` | 2.6%, 7.4 s | 1.0%, 5.9 s |
| `processor/few-cores` | 37%, 7.7 s | 22%, 6.6 s |
| `processor/onset` | 0.7%, 6.4 s | 1.3%, 7.0 s |
| `processor/blackout` | None, 3.9 s | 0.1%, 4.5 s |
| `link/needed-becomes-thin` | 40%, 7.8 s | 7.6%, 4.6 s |
| `link/thin-quorum` | 28%, 12.5 s | 0.9%, 5.0 s |
| `link/lossy` | None, 3.9 s | None, 4.1 s |

### Its runs on real processes

28 voters had 30 updates and 7.5 scans a second each, and a cgroup held each to 3% of a core, a fifth of what it uses. The limit began with the load. These are the updates that failed, in three runs in turn.

| Machine | Case | Before | After |
|---|---|---|---|
| Quiet, against this change's parent | All limited | 28, 25, 33% | 21, 13, 16% |
| Crowded, against 0.4.1 | All limited | None | 57, 25, 41% |
| | f dead, and two on 2% of a core | 19, 30, 36% | 18, 19, 56% |

So the aim of 1% is missed. A draft from before wire version 9 failed 0.3% and 0.8% in one run of those two cases. The cause of the first case was [a misnamed take](bugs/cut-misnames-a-light-take.md).

### What each of its parts gained

These are from drafts, with three to six seeds each.

| `processor/two-needed` | Late calls | Longest, s |
|---|---|---|
| Before | 55% | 13.2 |
| Polls and repeats back off | 28% | 8.4 |
| Polls back off, and the lagging voter holds its answers in place of the strain | 21% | 9.3 |
| That, and repeats back off, and waits follow the newest round | 1.2% | 5.8 |
| That, and needless stand-ins wait | 0.2% | 5.1 |
| That, without the holding | 54% | 12.1 |

Without the holding, the starved voter's read thread answers promptly, so nobody backs off. Step 1 alone changed no row of the table by more than its seeds differ.

### What failed in it

- **Backing off whenever a poll has had no quorum for long.** This was the best by far on thin links. With the draft switched off altogether, `link/needed-becomes-thin` took 3.6 s and `link/thin-quorum` 4.4 s, with no late call.
  But it cannot tell loss from a queue. `link/lossy` went from 3.9 s to never, and `link/dead-relays` from 2.9 to 5.1 s. Capped at 100 to 200 ms, and applied only to the rounds' repeats, it still made 42% of the lossy calls late.
  With a test for general loss, such as lost pongs from several peers, it could replace the draft. That was not tried.
- **Timing the report that completes a quorum.** A hub that is asked again hides which ask it answers, and a flooded link completes no quorum. With the draft off, 82% of the calls at a thin link were late.
- **Timing every report.** Hubs pass polls on and wait for stragglers, so under loss that fed on itself, and 60% of the lossy calls were late.
- **Deleting the draft.** The first late answer comes only after the queue that it shows. By then, near peers have sent a thin link seconds of reminders, and 56% of the calls were late. So the draft stays, and so do the reminders' own gaps.
- **One doubling gap for reminders** in place of those gaps: 24% late at a thin link, against 4%.
- **Holding answers at every voter that lags.** Where all are starved, hubs then report twice, and scanners hedge. `processor/half` went from 2.6 to 6.5 s.
- **A gap of twice the lag** between a node's own polls. A large crowded fleet then finished nothing, and needs 8 to 12 times.
- **Judging a voter by this node's round trips.** A quorum that needed members 500 ms away took their distance for a queue, and scans took up to 5.7 s.
- **Ending a delay at the next prompt answer,** or following the newest round only while it lasts. `processor/two-needed` then had 12% and 5% of late calls, against 0.6%.
- **Keeping a slow source that misses entries,** in a row with few quick members. Fewer then subscribed to the quick one, but with ten part-time members side by side, the update p99 of every seed rose from about 40 ms to 46 to 63.
- **Slowing stand-ins in any fleet** once f have tried. If more cutters fail than that, an owner waited for good.
