# Sources that are late

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Among 199 liars the fleet's median acknowledgment stayed near 1,000 ms. We simulated 600 members with every lie but the leads', and with `--work 5`, since
2.5 does not show it. The median was 427 and 738 in two seeds, against 291 and 303. We logged when each entry was signed, when it reached the lead and through whom.

In one run a source brought the lead its group 130 ms after the others, in five waves in a row. Each time 70 owners missed the wave. [Gaps](gaps.md) did not count it, because to a node that is
short of processor everyone is late. And where the lead does wait for a late group, no voter finds anything missing, so `delay` liars were hardly ever left.

| Option | |
|---|---|
| The lead takes each group from two sources | Not built. It doubles the bytes at the busiest member, and does nothing about those sources' own |
| Compare each source with the others of its level | Kept (`0d990c7`). A node's own slowness cancels out |
| A busy relay sends most of a wave ahead, and does not linger for the rest | Built (`4a6c5b0`) and dropped |
| The lead waits less for a few stragglers, and longer for a whole group | Tried on top of that. Medians of 548, 1,187 and 506 at 600, against 497, 687 and 521 |

Figures are simulated acknowledgment p50 / p99 in ms, one run a seed, at 216 members with three levels and a budget of 3 MB/s.

| Liars | Work | Without | Comparing sources |
|---|---|---|---|
| 71 `delay` | 2.5 | 276 / 504, 275 / 504, 275 / 508 | 261 / 473, 236 / 385, 250 / 465 |
| 71 with every lie but the leads' | 6 | 324 / 598, 360 / 624, 360 / 555 | 328 / 447, 346 / 605, 366 / 529 |

At first a source was timed by half of its group. With a third of 100 members dead, that blamed about 100 correct sources in a run, since some halves needed every live member. Half of the
busy, quick members blames none (`2af5309`). A slow region is late through any source, and cost about 400 tries in 11 s, with no change in the others' waits. So each move takes four times as long as the last.

## Sending ahead

A relay's linger grows with its own stalls, and among liars some entry of each group never comes, so we took that wait for the cause. Sending ahead did bring nine tenths of a wave to the
lead sooner, in five runs of seven. But the updates were no quicker.

| Median acknowledgment | Without | With |
|---|---|---|
| 600 members, work 5, every lie but the leads' | 537, 547, 486 | 497, 687, 521 |
| 216 members, work 12, twelve lies | 539, 571, 851, 533 | 558, 598, 772, 512 |

## It is not solved

With `-n 600 --lie mixed --warm-up 0s --span 15s --work 2.5`, three seeds gave 286 / 1,629, 371 / 1,316 and 290 / 542 at `ec0a9d6`. At `2af5309` they gave 340 / 1,919, 360 / 1,271 and 289 / 832.
A new lie has dealt the casts anew, and other changes lie between, but there is no gain to claim. Forgeries were not the cause: after the first two seconds hardly any reach the lead. What is left:

- **The lead is nearly saturated.** At work 5 it is busy for three quarters of the time, and reads 5,700 messages a second in place of 840. After one long turn it counts as strained for 4.8 s, and then cuts
  waves 40 to 80 ms after the last correct entry has come.
- **Side batches.** Liars that plead, or whose old entries voters pass on, keep two tracks at their urgent pace, so there are more side batches than waves. Each has voters fetch, and adds a pairing to the
  ballot: at 216 members and work 12, votes took 90 ms in place of 62. Simply ignoring the urgency was far worse at 600, with medians of 723 and 1,185.
