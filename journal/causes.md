# Why a site is slow

**The problem.** A throttled link and a process that kept pausing got the same warning, which listed four things to check. What tells them apart is known only at the site itself.

| Option | Verdict |
|---|---|
| Put each site's figures in its answers to polls | They would cost bytes on the scan's path all the time, for a question that is seldom asked |
| Have the command call each site's client port | It would need every site's token, and cannot reach one behind NAT |
| **A voter asks the others, when an operator asks it** | Chosen. It uses the members' own ways, needs no quorum, and is outside the core |

A site can measure its pauses and its writes, but not well its link. One that was throttled to 300 kbit/s, with what it could not receive dropped, still had its usual round trip of 20 ms.
So the link is blamed when a site is behind and nothing else explains it.

**Measured** on one busy machine, with 33 nodes in regions of 30, 2 and 1. The 30 each took 2 updates and a scan a second. With no fault, 146 looks in ten minutes named nobody, in both runs.
Then these faults began together, and we looked every 5 or 6 s:

| Fault, for 0.9 s of each second | Its region's sites | First run: named after | Second run |
|---|---|---|---|
| Paused | 30 | 11 s, after `link` at 6 s | 11 s |
| Paused | 1 | 6 s | 5 s |
| Syncs hang | 30 | 16 s | 11 s |
| Syncs hang | 2 | 6 s, but not at 11 and 16 | 11 s |

The first run took each second's last write, which was often a quick one. The second took each second's longest. The throttled link was named after 4 s, among four sites with a region each. It was not tried in larger regions.

**A mistake.** The usual write was at first the median among the sites that had written. In an idle fleet that is only the site whose disk hangs, so its link would have been blamed.

## A full link, under the full load

`scripts/bench/causes` gives one site of each region each fault in turn, while all 33 take the full load. The link has 300 kbit/s and a queue of a second each way, the disk adds 150 ms to each sync, and the process runs a tenth of the time.

**The link was mostly not named.** Such a site counts as unheard, and its answers took 2.15 s where the survey waited for 2. Most questions never reached it.

| The survey | Cells of the three sites that said `link`, from second 6 on |
|---|---|
| Waits 2 s, and asks every 200 ms | 14 of 27 |
| Waits 4 s | 21 of 21, and 20 of 21 |
| Waits 4 s, and asks every 70 ms. Chosen, though so few looks cannot show that asking more often helps | 20 of 21 |

In that last run, all nine causes were first named within 9 s, and no healthy site ever was. One look at the link had no answer, and so no cause.

**A member alone in its region** was named only by this table, and not by the status or its alert. Holding it against the whole fleet would name a site that is only far away, and having it say so to all would let lateness make work.
So every node asks those few in turn, and holds the answer against its own figures.

**Ten healthy minutes** were tried three times on a machine that other work overloaded, with the nodes at a high priority:

| Run | Named | Those sites stood still for |
|---|---|---|
| With the table's bars for such a member | That member, in 2 of 278 looks. Its bars were then doubled | 27% of the time, and the median site for 14% |
| The next | Nobody, in 276 looks | |
| While all of CI ran too. It was stopped early | Three sites, as `processor`, in most looks | 35 to 59%, so that fleet was not healthy |
