# Backing off: lateness makes less work

**This is not in the product yet,** but for the shared status. It fails the test of a quorum that needs slow members, at seed 21, and mixed seeds 1202 and 2088 are late with it. The whole suite has not run on it.
The commits are 6c9f5710 to f90524a6, and b2e2cfa2 has the variants that lost. The history keeps them with no effect on the tree, so bring them back with `git cherry-pick`.

**The problem.** A voter that is short of processor time, or on a link that has just become thin, got more work for being late. With f of 28 real nodes dead and two more held to 2% of a core,
a third to nine tenths of all updates timed out. Each of those two sent 400 datagrams a second, mostly for polls, and spent 16 ms on a round that takes 7. In the simulator, one round had six rival cuts, and the starved voters vouched for several.

All simulated figures are from `stillframe-sim stalls`, which was built for this. They give the share of calls that took over 5 s, and the longest wait of the median seed.

## What was built

1. **No skipping.** A voter that could not carry the waves first skipped them, and left the rounds a second later. Now it only leaves. Fetching a view in stripes, and the transport's agreed resets, went with that.
2. **The quorum's delay** (`read/delay.rs`). As a hub, a node sees how late each voter answers, against that voter's own quickest. The delay is that of the slowest voter which a quorum needs. Polls are gathered for that long,
   and stand-ins, reminders and recaps wait twice as long. Meanwhile the waits follow the newest round, and not the usual one.
3. **The rounds' lag** (`read/lag.rs`) is how much longer the rounds wait for the processor than the read thread does. It replaces the scanner's strain, the spacing of a large fleet's polls, and the small rations of answers.
   A node that lags polls less often, and answers 16 questions in twice its lag. If a round needs it, it holds those answers for that time, which turns its lag into everyone's delay with no new message.
4. **Needless stand-ins wait.** With many voters gone, few of the rest can be faulty. Each stand-in beyond those waits four steps in place of one.
5. **Calls that time out together share one status.** Each had asked the round thread for its own.
6. **Late owners' leftover seals** no longer end a round before its wave. With ten part-time members of 31, one seed in six had an update p99 of 60 ms against 37. The worst of six is now 46.

## The table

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

## On real processes

28 voters had 30 updates and 7.5 scans a second each, and a cgroup held each to 3% of a core, a fifth of what it uses. The limit began with the load. These are the updates that failed, in three runs in turn.

| Machine | Case | Before | After |
|---|---|---|---|
| Quiet, against this change's parent | All limited | 28, 25, 33% | 21, 13, 16% |
| Crowded, against 0.4.1 | All limited | None | 57, 25, 41% |
| | f dead, and two on 2% of a core | 19, 30, 36% | 18, 19, 56% |

So the aim of 1% is missed. A draft from before wire version 9 failed 0.3% and 0.8% in one run of those two cases. We suspect the two further rounds of a process's first write, which fall within the first case, and [later runs](wire-9.md#under-overload) fit that.

## What each part gains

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

## What failed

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

## What is left

- With no quorum, nothing backs off. That took `link/needed-becomes-thin` from 3.7% to 7.6%, but without it one lying relay made an operation late.
- No scan is refused early, and the client thread has no share. A node whose clients alone fill its processor still answers them late.
- A starved voter that no quorum needs serves its own clients more slowly than before as a load begins (`processor/onset`).
- Only a voter's own block sees its delay, unless a scanner asks it directly. So the scanner's own gap for a stall of 1.5 s stays. None of this has run on 600 real nodes.
- The surge, the recaps' ration on a full processor, and waits that follow a node's own lateness all stay.
