# A full line was taken for a lossy one, and carried every small message twice

**Found by** a model tester, after [the fix for lossy paths](bug-lossy-udp.md). That entry has the variants that failed.

**How it showed.** One site of four had 120 kbit/s and another was down. 14 to 52% of the updates failed, against 0 to 6% in 0.2.0.

**Cause.** A full queue drops datagrams, so the path counted as poor, and the copies by TCP kept the queue full. The trial for narrow paths added 4 KB a second for each peer. No threshold on loss can
tell the two kinds of line apart.

**Fix.** On a full line TCP queues too. Twice a second the transport reads the kernel's round trip of each busy connection (`transport/crowding.rs`). If it is 100 ms above twice the least ever seen
with that peer, the path is crowded for 2 s. It then gets no copies of small messages, and its trial goes ten times slower. Large messages are still copied, since the path may be narrow too.

**Tests.** `a_full_line_gets_no_copies_of_small_messages_however_many_it_loses` and `a_path_is_crowded_while_its_round_trips_are_far_above_the_least_ever`. Real nodes on a busy machine, with one site
down, gave these counts of updates that succeeded and failed in 45 s, one pair a run:

| Line | 0.2.0 | Before | After |
|---|---|---|---|
| 120 kbit/s for one of four, 6 KB of queue | 129/0, 96/3, 118/2, 114/4, 9/21 | 13/17, 23/14, 4/23, 10/19 | 109/4, 102/4, 93/7, 98/4, 91/8 |
| The same with 1.6 KB of queue | 12/18, 14/15 | | 64/4, 55/2 |
| The same with 27 KB | 50/6, 24/14 | | 69/9, 45/15 |
| 600 kbit/s shared by three of seven | 5/48, 8/45 | 4/45, 4/48 | 101/14, 96/14 |
| 2 Mbit/s shared by three of seven | 572/0, 601/0 | | 625/0, 624/0 |

The tester's own script failed 0 to 6% in four runs. Throttled and narrow lines serve as before.

**Cost.** A second unsafe call, for `TCP_INFO`. A line that is hard on datagrams gets no help while values fill it, nor for 2 s after that. A line that drops its excess with no queue at all shows no delay, so it
still gets copies.
