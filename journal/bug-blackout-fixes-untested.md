# The fixes for a blackout of 600 had no test

**Found by** a model tester, in [the record of that blackout](blackouts.md). Its storms need hundreds of nodes on full processors, and the simulator's machines ran 64 times as fast until all members voted.

**Fix.** A storm is what members send while nothing is answered, so a test needs no full processors. `members_that_hear_nothing_after_a_blackout_ask_little` restarts 200 members, loses all their messages
for 4 s, and counts them. Then every operation must finish within 5 s.

| A member's, each second | Polls | Questions | Inquiries | Requests for shards |
|---|---|---|---|---|
| With the fixes | 51 | 106 | 91 | 123 |
| With all four of their thresholds out of reach | 59 | 580 | 646 | 284 |

They were switched off only together, and the test leaves out the search for NAT. `stillframe-sim measure --start-speedup 1` now charges a start in full.

**Cost.** None.

**What is left.** The last of 600 real sites waited 14 s. Nothing was tried for that, and it was not measured again. With `--fleet --start-speedup 1`, all 600 vote after 2.8 s,
but that is a first start, with no shards to fetch and no load. So no test shows the 14 s.
