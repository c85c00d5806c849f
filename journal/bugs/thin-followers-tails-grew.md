# Thin sites' slowest scans took three fifths longer than with 0.5.0

**Found by** [runs of 600 sites](../limits-on-600-sites.md#121-vote). On 3 Mbit/s with a round trip of 150 ms, scan / acknowledgment p99 went from about 1,220 / 1,915 ms to 1,950 / 2,700. Thin voters that follow had the same.

**A wrong guess** was that followers no longer repeat their polls. But voters that follow still did, and a trace showed polls that took as long as ever. There were two other causes.

**1. The clients had only two scans out.** That [keeps late scans from piling up](../late-scans.md#in-the-clients). But a thin site's scan takes 600 ms, so five a second need three places, and six in the tail. The slowest 1% had waited 536 ms for one.

Now the places follow the least time that a scan has taken in the last minute: one for each 20 ms, from two to eight. An overloaded node has been quick before, and keeps two. So does a client whose own link is thin, since more places need a part of an answer that came at 100 Mbit/s.

We weighed having the node say how many it needs, which adds to the API. A scan's last time would rise with overload, and so add to it. And the time of the answer's head shows a long link, but not a narrow one.

Six runs of 92 sites in network namespaces put the cause in the client. Five fleets ran side by side, which overloaded the machine, so only the medians compare:

| Thin scans' median, ms | The client of 0.5.0 | With two places | With up to eight |
|---|---|---|---|
| Nodes of 0.5.0 | 333 to 423 | 399 to 510 | |
| Later nodes | 355 to 427 | 399 to 544 | 330 to 474 |

**2. Followers left correct upstreams.** One that [leaves a long link idle](follower-mistakes-liar-for-link.md) for five round trips is left at once. But TCP now and then begins a view that late, and the bytes that then came were excused only at the best rate that the follower had seen. Four sites share a line, so that can be four times the usual.
The next upstream began in slow start, and could be left in turn. In one traced run, all seven gaps of over 1.1 s between views took 1.5 to 2.9 s, and each was followed by polls through another voter.

Now the time of the bytes that do come, at twice their usual, adds to the five round trips. Giving the first upstream three more lost: two liars that drip then held an update up for 4.15 s, where the test allows 4.

| 121 voters and 479 followers | Thin p99s |
|---|---|
| Before, and three builds that changed other things | 1,527 to 2,091 / 1,900 to 2,641 |
| Both fixes, with the three further round trips, three runs | 1,227 to 1,409 / 1,854 to 2,077 |
| As it stands, five runs on other machines | 1,219 to 1,585 / 1,887 to 2,497 |

Two of the three were traced, and one upstream was left in all. Neither fix ran alone there. Nor did 0.5.0 run in turn with these: on a third set of machines it had 1,490 / 2,437, where the build before had 1,950 / 2,496.

**Tests.** `scans_wait_for_no_place_if_only_the_nodes_own_link_is_long` in each client, and `a_view_that_begins_late_and_comes_at_the_usual_rate_is_not_idle`.

**Cost.** After a pause, a far site can have eight scans to answer in place of two. An upstream that sends at just over half the usual rate is now left by a race, which takes longer.
