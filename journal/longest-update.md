# The longest update when a machine fails

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** The goal is that no operation waits over 500 ms when any one machine dies or hangs. Scans meet it. Updates took up to 727 ms, and about 700 with no fault at all.

**How we knew why.** We logged each of the lead's calls on 150 machines. A wave left every 158 ms, which is what the link's budget allows. An update waits for the rest of one wave and then for its own: about 310 ms.
An owner that misses its wave waits a third, and that alone is 450 to 530.

When the lead's machine hung, the log showed this, in ms from the start of that wave:

| At | |
|---|---|
| 71 | The lead's last call |
| 212 to 240 | Voters lose patience, and the successor calls for vouchers |
| 335 | That wave is certified |
| 398 | The next is cut with 524 of 596 entries. The rest had lost a relay on the hung machine |
| 498 | It is certified. An update that had just missed the first wave has waited 500 |
| 701 | The wave after it brings the other 72 |

So a change of lead costs 175 ms on top of two waves, and a lost relay one more wave.

| Attempt | Result | Verdict |
|---|---|---|
| The successor cuts the waiting wave at once (`13e6973`) | 0 to 12 ms off the longest update, in five simulated runs | Kept |
| Go on awaiting an owner that only just missed a wave. It had been dropped, and so missed every later one (`24c07fc`) | On the fleet with no fault, taking turns: longest 480 and 503 against 530 and 531, p99 319 and 326 against 333 and 342. Nothing at 100 nodes | Kept |
| Hold the cut for one neighbour's answer when a row's worth is missing (`945da54`) | Simulated at 600, the lead and 12 others hung. Longest: 737, 747, 490, 445, 630 against 474, 845, 621, 410, 769. The p99 rose by 14 to 61 in all five | Taken out |
| Seal late entries in a second batch, for the same ballot | A third more signatures and pairings at every voter, for under 1% of updates. Scans would pay | Not built |
| Two waves in flight | [waves-in-flight](waves-in-flight.md) | Taken out |

We had expected the third to cost 10 ms. The likely reason that it cost more is that the voters had lost the same relays, and had to fetch those entries before they could vouch.

**What it would take.** Two waves and a change of lead already come to 500 ms on fast machines. The link sets the first, and the second cannot be shorter without deposing [busy leads](busy-lead.md).
