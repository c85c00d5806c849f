# A full line was taken for a lossy one, and carried every small message twice

**Found by** a model tester, after [the fix for lossy paths](lossy-udp.md). That entry has the variants that failed.

**How it showed.** One site of four had 120 kbit/s and another was down. 14 to 52% of the updates failed, against 0 to 6% in 0.2.0.

**Cause.** A full queue drops datagrams, so the path counted as poor, and the copies by TCP kept the queue full. The trial for narrow paths added 4 KB a second for each peer. No threshold on loss can
tell the two kinds of line apart.

**Fix.** On a full line TCP queues too. Twice a second the transport reads the kernel's round trip of each busy connection (`transport/crowding.rs`). If it is 60 ms above twice the least ever seen
with that peer, the path is crowded for 2 s.

1. A crowded path gets no copies of small messages.
2. What it loses does not count towards being lossy, and its silence draws copies only after 4 s. If large segments have lately come from that peer, a stall no longer brings packets of 576 bytes.
3. In that case it gets no trial for a narrow path either.

**Tests.** `a_full_line_gets_no_copies_…`, `a_full_line_still_gets_copies_of_what_it_never_carries`, and those in `crowding.rs`. Real nodes on a busy machine, with one site
down, gave these counts of updates that succeeded and failed in 45 s, one pair a run:

| Build | 120 kbit/s for one of four | The same with 1.6 KB of queue, not 6 | 600 kbit/s shared by three of seven |
|---|---|---|---|
| 0.2.0 | 137/0, 120/3, 145/0 | 136/0, 132/0, 95/3 | 157/11, 174/7, 175/3 |
| Before | 13/17, 23/14, 4/23 | | 4/45, 4/48 |
| With 1 | 73/6, 97/2, 108/4 | 51/6, 66/2 | 80/20, 118/12 |
| With 1 and 2 | 87/1, 95/5, 87/4 | 78/3, 99/0, 98/1 | 109/15, 131/8, 112/12 |
| With all | 108/3, 103/2, 113/1 | 98/2, 113/2, 102/1 | 116/12, 133/10, 132/9 |

Throttled and narrow lines serve as before.

**What is left.** Such a line still carries a fifth to a quarter fewer updates than in 0.2.0, and on the shared one 8% fail, against 4%. The counters show two or three times the pleas and twice the recaps, likely since waits
now lapse, and more of the router's probes and letters.

**Cost.** A second unsafe call, for `TCP_INFO`. A line that is hard on datagrams gets no help while values fill it, nor for 2 s after that.

## A line with no queue, and one that loses all UDP

Seven real nodes ran with one down, and three behind one `tbf` of 600 kbit/s each way. Each wrote 2 KB and scanned, with pauses of 0.3 s, which keeps that line full.

1. **A line that drops its excess at once shows no delay,** so it still got copies. A path that has carried large segments now also counts as crowded while TCP is resending on it.
2. **A full line that lost all UDP waited 4 s for TCP.** A line that is only full still passes some of the peer's datagrams. So if none at all has come, copies begin as soon as the path is silent.

| Updates that failed in 45 s, one figure a run | Before | After |
|---|---|---|
| A queue of 1.6 KB | 48 of 52, 39 of 53 | 6 of 72 (the first fix alone), 11 of 75, 5 of 81 |
| 6 KB | 2 of 110, 3 of 116, 6 of 110 | 5 of 105, 5 of 114 |
| 30 KB | 4 of 108, 6 of 113 | 3 of 108, 5 of 121 |
| 100 KB | 8 of 139 | 8 of 108 |
| 30 KB, and one site loses all UDP four times: updates / scans under way | 7 / 4 | 3 / 0, 1 / 0 |

With no limit, a line that loses 60% of UDP, or a fifth of everything, failed no call with or without the first fix.

**Tests.** `a_path_that_carries_large_segments_is_crowded_while_it_loses_some` and `a_full_line_soon_gets_copies_only_if_nothing_at_all_comes_by_it`.

**Failed attempts.** Sparing a crowded path the copies of large messages too failed 3 of 114 at 6 KB, and 8 of 78 at 1.6 KB. With no copies at all, 10 of 78 failed there. Copies after six unanswered calls, whatever had been heard, failed 16 of 109 at 6 KB.

**Left.** So the 2 to 15% that still fail are not the copies' doing. Tracers are a quarter of all messages on such a line, and polls nearly half.

`shared_thin_line_fails_updates` shows what is left.
