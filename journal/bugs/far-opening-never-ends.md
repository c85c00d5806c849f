# On far links an opening with `keep` never ended

**Found by** a model tester. With sites 420 ms apart, a plain update took under 2 s, but ten openings in a row got 504. Release 0.5.0 opened at the third try.

**Cause.** [The sweep](opening-undoes-late-entry.md#the-sweep) gets 1 s, then 2 s and so on, with a scan between. Each call began again at 1 s, so within 5 s no sweep got the time that it needed.

**Fix.** The count of tries belongs to the process. A try also goes on for up to 5 s after its call has timed out, and the next call takes it up.

These are the calls that an opening took at a follower, on a crowded machine. A dash means that ten were too few.

| Round trip | 0.5.0 | Before | Only the count is kept | Both |
|---|---|---|---|---|
| 420 ms | 3 | – | 3, 3, 3 | 3, 3 |
| 560 ms | 3, 4, 4, 5, 7 | Not run | 5, 6, 7, 7, 8 | 4, 4, 4, 5, 6 |
| 700 ms | 3, 8, 10, –, –, – | Not run | – | 4, 5, 5, 5, 8, 10, –, –, –, – |

A sweep that went on until it ended was dropped on paper. It could take the slot from a spare long after its caller had gone.

**Cost.** A sweep's barrier can be signed, and a voter's objection can hold up that node's scans, for 5 s after the opening has timed out.

**What is left.** From about 700 ms on, the opening's own two writes seldom fit 5 s, as in 0.5.0. Give it a longer timeout.

**Tests.** `far_opening_never_ends`, and `a_try_serves_the_next_call_and_is_cancelled_if_none_comes`.
