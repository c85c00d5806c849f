# A quorum that needs the slow members

> This entry was written for release 0.1.0. It has been replaced by [giving-up-a-turn](giving-up-a-turn.md).

**The problem.** [The audit](../audit/README.md) ran 16 nodes at 80 ms round trips, slowed five to 400 ms or more, and paused five others. Updates took 5 to 10 s, and one node had no
acknowledgment within its clients' deadline for a minute. A round needs two of the slow round trips, and an update about two rounds.

We simulated it with 500 ms, 0.5% loss and the full load, and with a frame taking the slower end's delay, as in the audit. Figures are seconds: the median over 10 to 40 seeds of each one's median / longest
acknowledgment, from 8 to 30 s after the pause. As it was, that gave 6.0 / 11.0, and the worst seed 13.6 / 22.3.

## What traces showed

| Seen | Cause |
|---|---|
| Calls won after 1,000 or 1,140 ms, not 500 | They went through a slow head, or a hung one and then a repeat. A row of four with two hung has too few witnesses against its head, and no one lags when every certificate needs all |
| Slow voters fetched the same row's entries in every wave, for 0.5 to 2 s | Their relay hung. Its failures had to add up within a second, and waves were over two seconds apart |
| Slow owners missed every other wave | Their entries crossed slow links twice, while the votes that end the round crossed them once |
| Rounds of 7 s under a slow lead | The quick voters' patience was 0.6 s and the slow ones' 3.2 s. The quick ones spurned the lead, and no successor could win the slow ones |
| Scans of 10 to 15 s at slow nodes | Their polls fell short, and every wait before a detour followed their own long round trip |

**Wrong guesses.** We expected short timers to be the cause. Tripling everyone's patience, and nothing else, gave 7.2 / 12.4. It only removes the worst seeds. Nor was it the owners' wait in R1: one more entry in flight changed nothing.

## How a node knows

| Option | Verdict |
|---|---|
| A higher quantile of the pings | Liars held even the median at one node in six ([going-around-liars](going-around-liars.md)). Not built |
| How long certificates take, or who signs them | A lying lead picks both. Not built |
| Keep every peer's last ping | A node pings 16 peers, five a second, and prefers the live ones. Slow, and blind beyond 17 members. Not built |
| Ping every voter and time the q-th pong | Kept. It needs no new message, and the correct voters alone end it. It costs n² messages, so we stop at 36 voters, a limit that we did not tune |

## What it then does

| Change | Acknowledgments | Worst seed |
|---|---|---|
| Direct calls, entries to all, relays' failures counted for longer, patience, and scans to all | 3.1 / 5.5 | 3.9 / 7.3 |
| Without direct calls | 5.7 / 8.3 | 7.4 / 11.3 |
| Without entries to all, as for values over 4 KiB | 3.7 / 7.9 | 5.6 / 17.1 |
| Without those, and with relays' failures counted as before | 4.8 / 9.1 | 7.0 / 16.4 |
| Without the longer patience | 3.2 / 5.4 | 13.2 / 24.4 |
| All of it, and slow nodes take part if they are in the last certificate (kept) | 3.1 / 5.1 | 3.6 / 6.8 |

A change of lead could still take 15 s, as quick successors stood and gave up before the slow voters would serve them. We had those serve any successor once they were impatient (`ff57d09`). Without loss, the longest
update of 40 seeds went from 15.8 s to 8.9, and with loss from 12.9 to 11.2. **We took that out again.** An independent reading showed that one liar could then stand for its own next term whenever voters were impatient, so that no
correct successor need ever get a turn. The real runs below still had it. Six without it had medians of 2.6 to 3.2 s and longest waits of 4.9 to 5.8 s, and the three whose first 8 s we noted had 6.3 to 9.5 s there.

Until the table's last change, a node that knew its link to be slow took no part. With three slow members the longest scan was then 5.4 s, and is now 1.8.
Fewer ballots for scans, longer waits before a fetch, and fetching from the proposer at once each changed nothing, and were taken out.

Real processes, with the audit's load, five links at 400 to 500 ms and five other nodes paused, in three runs each:

| | Before | After |
|---|---|---|
| Until an acknowledgment, from 8 to 28 s after the pause: median | 4.8 to 6.7 | 2.6 to 3.1 |
| The longest of those | 14.5 to 18.6 | 4.2 to 5.2 |
| The longest in the first 8 s | 15.7 to 23.4 | 7.1 to 10.0 |
| Updates acknowledged in time, from 8 to 28 s. Three in ten have deadlines of 1 s or less | 13 to 44% | 73 to 74% |

Simulated runs of 16 and 34 members, calm or with `slow-pong`, `stall`, `abandon`, `dawdle`, `silent` or `mixed`, kept their waits, and sent up to 6% more messages.
The exception is `silent` at 34, where over nine seeds the acknowledgment p99 rose by 7% on average, and messages by up to 12%. Runs of 100 were identical.
With 8 of 25 dead and up to six of the rest on cellular links, acknowledgment p50 / p99 went from 1,915 / 3,148 ms to 481 / 883.

## What remains

- The slowest updates still take about 5 s. With no loss they took 3.5: every call waits for every slow member, and one lost packet costs 0.7 s.
- In the first 8 s after the pause the longest takes 8 s, against 13 before, and 13 in the worst seed. If the lead is among the paused, the quick successors stand and give up before the slow voters miss it.
- Beyond 36 voters nothing has changed. With 33 of 100 dead and 25 on cellular links, acknowledgments take 1.6 / 2.8 s.

## An owner that had just missed a cut

Once owners rested between waves, a cutter that was also a collector could cut before an owner had signed. That owner then sat out the round, although a cut for slow voters takes the entries of the round before.
Its update took four rounds. Owners now sign at once while a quorum needs slow voters. Over 96 seeds of the test, the median of the longest wait fell from 4.2 to 3.6 s, and the worst from 5.3 to 4.9.
Letting an owner keep more entries in flight changed nothing.
