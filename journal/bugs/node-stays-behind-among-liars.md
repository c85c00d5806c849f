# One node of 600 stayed behind among 199 liars, and that is still open

**Found by** a run on the fleet of 9d82277, with mixed liars and seed 7001. One correct node stopped at round 32, within 3 s of the first lie. 230 of its operations timed out. It was ready again 4 s after the load ended.

It used 0.57 core where the rest used 0.12, and 71 MiB against 55. It heard a quorum all the time, and received no more than its neighbours, so no flood was aimed at it. Its log shows nothing more.

**The cause was not found.** Among 148 simulated members with mixed liars and waves of the same size, nodes that were cut off for 1.2 s were served within 2.1 s, in three seeds.
The simulator charges nothing for the core's own logic, so it would not show turns that grow long in a node that is behind. One cause was suggested by reading: such turns hold the core's lock, and the thread that takes in fetched values then gets it too seldom. 6b3482e mends that.
Among 40 real nodes with 12 liars, paused ones were served again within 1 s. The next step is a profile of a real node in that state.

**A second sighting.** In a later run among 199 liars, with the first build of [lateness](../lateness.md), over 170 operations timed out, and the errors that we read were from three correct nodes on one machine. They used up to 0.20 core, and the worst machine of that run lost 0.58 of a core to other tenants.
We did not check that it was theirs. The next run among liars had no failure, and its longest waits were again at neighbours on one machine. So a starved machine is now the first suspect.

## Another attempt to show it

A model ran `stillframe-sim measure --work 1 --lie mixed --lie-late` with a few starved members. These are the longest updates, in seconds.

| Members | Starved members' work takes | At the starved | At the rest | At the starved, with no liars |
|---|---|---|---|---|
| 600 (`--fleet`), seed 7001 | 4 times as long | 5.5 | 2.6 | |
| 199, seeds 7001 and 8101 | 6 times, four nodes to a machine | 3.5 and 3.2 | 0.4 | |
| 64 | 24 times | 3.7 | 0.2 | 3.2 |
| 64 | 32 times | 5.0 | 0.4 | 4.2 |
| 64 | 48 times | 5.5 | 0.3 | 5.2 |

So the timeouts at starved machines can be shown (`known_issue_starved_members_time_out_among_liars`). Starvation causes them, and liars add up to a fifth.
No member that had its processor fell behind, here or in the seeds of [the mutating liar](../mutating-liar.md), so the first sighting still has no cause and no test.

## Leaving the rounds sooner

A starved voter leaves the rounds only after 2 s behind. "Try having a starved voter leave the rounds sooner" has it go at once. These are the longest updates at the starved members, with that test's flags and one seed.

| It leaves | Work takes 48 times as long | 96 times |
|---|---|---|
| As before | 5.0 s | None finished |
| At the first busy look while behind | 2.5 s | None finished |
| At the first look that is 125 ms late | 1.5 s | None finished |

So haste moves the limit, and the test still fails. It was taken out. Either rule would also send away a voter that had merely been paused, and the fault tests were not run with them.
