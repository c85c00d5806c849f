# Naming a slow member

With one site losing a fifth of its packets, nothing pointed to it. These were weighed on paper, and only the last was built.

| Evidence | Trouble |
|---|---|
| Signers of seals and certificates | They are the first two thirds to arrive. A healthy member is missing from a third of them or, if it is far away, from all |
| Pings | Two a second, spread over 600 peers, and blind to disks |
| Each node reports on itself | It has nothing to compare itself with, and it needs a new field on the wire |
| **The poll that asks everyone, once a second** | Chosen. It is sent anyway. A missing or late answer shows a link, and an old last vote shows a disk |

A member is held only against those of its own block and region, at one hub and one moment, so distance cancels out.

The hard case is the slow site's own status. It loses the hub's last report, which holds the same slowest tenth each time, and would name those.
So the bar rises with the share of reports that a node loses altogether.

Two things failed among 100 simulated members. A deadline from the node's own round trips was so lax in a far region that 25 nodes missed a link
that adds 300 ms, so it now follows the block's first report. And with one count for misses and lags, a healthy far member reached 6 at one node, all by
lags. It never passed 7 where the slow disk had 45, so lags now need 16.
