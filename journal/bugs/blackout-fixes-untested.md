# The fixes for a blackout of 600 had no test

**Found by** a model tester, in [the record of that blackout](../blackouts.md). Its storms need hundreds of nodes on full processors, and the simulator's machines ran 64 times as fast until all members voted.

**Fix.** A storm is what members send while nothing is answered, so a test needs no full processors. `members_that_hear_nothing_after_a_blackout_ask_little` restarts 200 members, loses all their messages
for 4 s, and counts them. Then every operation must finish within 5 s.

| A member's, each second | Polls | Questions | Inquiries | Requests for shards |
|---|---|---|---|---|
| With the fixes | 51 | 106 | 91 | 123 |
| With all four of their thresholds out of reach | 59 | 580 | 646 | 284 |

They were switched off only together, and the test leaves out the search for NAT. `stillframe-sim measure` now charges a start in full by default, and with `--blackout` it restarts all members on
their simulated processors, with shards to fetch and connections to make. That [showed a further bug](lateness-makes-work.md).

**Cost.** None.

**What is left.** The last of 600 real sites waited 14 s, on machines of their own, and that was not measured again. `the_last_sites_wait_long_after_a_blackout` shows the like among 40, and is expected to fail:
machines that serve its load in 1.2 s need 15 s after a blackout, and 22 s before that fix. Each member still inquires of all the others, and makes a connection for most shards.
[Later changes](../blackouts.md#what-the-last-sites-wait-for) brought those 15 s down to about 5.
