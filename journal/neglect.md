# Voters see for themselves what a lead leaves out

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Among 600 real nodes, a lead that censored one slot kept its victim waiting for 12 s, which is past the clients' deadline. Among 100, leads that cut no wave
cost every update 4.7 times its usual p99. The simulator showed the same once we measured from the first lie: a longest wait of 3.6 s at 100 members, and 5 s at 600.

**The cause was the ladder, not its timeouts.** A victim waited to be overdue, then for its turn to connect to every voter. Each voter then watched, offered the entry, and watched again.
Every rung had been lengthened to stop a storm ([overload](overload.md), [busy-lead](busy-lead.md)), and every lying successor began the climb anew.

But the grid has already brought the victim's entry to every voter. No one needs to be told.

| Option | Verdict |
|---|---|
| Shorter waits on each rung | They had set off the storms. Not tried again |
| Pleas through the heads, to save the connections | A lying lead appoints the heads. Not built |
| Every voter offers what the lead leaves out | 1.2 MB an entry, at a lead that may only be busy. Not built |
| All voters watch the same four oldest entries, about six of them offer each in a round, and all lose patience after three rounds of offers | Chosen |

Such a voter serves the lead and its successors side by side. Only a plea, after which each voter has offered the entry itself, makes it hold the lead's calls back. So liars that
show an entry to a few voters gain nothing. Pleas remain for an entry that the grid does not carry.

Longest update under three leads in a row that censor, simulated, in ms: 3,606 to 1,608 at 100 members, and 1,392 at 600.

## A lead that cuts no wave

A correct lead cuts within a fixed time of the first entry, whatever its relays do. So a voter that holds half a wave, and still hears heartbeats, need wait little longer than that.
Figures are the acknowledgment p99 under `stall`, in ms. Simulated runs are of 100 members in one region, over 6 to 8 s, where the calm figure is 109. Real ones are of 30 s, where it is 147.

| Step | Simulated | Real |
|---|---|---|
| The ladder | | 694 |
| An owner is impatient while its wave is uncut | 531 | |
| Only the lead's own cut restores patience. The successor's cut had done so, and it lost its votes | 433 | 375 |
| The slack is an eighth of the time to reach all, if the lead is awake. A wave is counted by all waiting entries (`6da7c59`) | 247 | 360, 291, 304 |
| The successor stands even with no update of its own, and cuts at once (`13e6973`) | 164 to 178 | See [faults.md](../docs/dev/faults.md#the-lies) |

**What failed on the way.**

- Counting only the current round's entries. On the fleet, a lying lead cut a quarter of a wave. The other owners then had two entries in flight and signed no third, so no voter saw a wave for 700 ms.
- Ageing an entry by its seq. Entries from a slow region arrive rounds late, so voters offered them at once, and the others' median update went from 126 to 170. An entry now ages from its arrival.
- Taking the wave's start from the last call. Each heartbeat said "now", and moved it on.

## A cost that we suspected

With 33 of 100 real nodes spoiling their shares, some runs had a bad first second, and we blamed these limits. The cause was [elsewhere](proofs-against-leads.md#a-penalty-that-only-one-voter-applies).

But the search did find a fault here. A successor cuts its wave while it still stands, and voters forgot that cut when they began to follow it. So they held it to the short limit for cutting,
and complained 70 ms after it had won. They now remember the cut (`ba0c3e2`).

## What remains at 600

Among 199 mixed liars the acknowledgment p99 is still 1.7 to 2.4 s, against a goal of 600 ms. The lead's log shows two causes. Each of the first leads lies, and costs 0.3 to 2 s, which in a run of 25 s is the whole
slowest 1%. And a lying lead that keeps its place, by appointing lying heads, makes each wave take 300 ms in place of 160. Voters' polls take 60 ms meanwhile, so its waves are 5.5 polls long, and a correct lead's among liars 3.2. We did not
trust a limit between the two. Having a strained lead stand aside would have improved the figure, but only because our liars wrap a correct node.

## A lead that cuts, and does not finish

That rule stops only the laziest stall, so we wrote `abandon`, which calls for each wave and ignores the vouchers. It got the ladder's full timeout.

| Limit after the cut | Longest update, simulated at 100 members | At 600 |
|---|---|---|
| The ladder's | 839 | 1,295 |
| Patience and half the time to reach all (`5af5184`) | 736 | 1,295 |

On those figures we took the shorter limit out again (`8a0abdc`). **The simulator had misled us.** On the fleet, voters' patience had grown with their load, and a new lead was owed 1.2 s more. One
`abandon` lead then held every update for 2 s, and the longest took 4.0 s against a deadline of 5. So the limit is back (`8ba7549`).

To stay within twice the calm p99 under three such leads in a row, each would have to be gone in about 110 ms. On the fleet, a correct lead took up to 465 ms for one step while it found the liars. A limit that tight deposes correct leads, and that is what made [operations miss their deadline](busy-lead.md).

We then tried it in small fleets only, where a change of lead takes 25 ms and a wrong complaint should be cheap (`8a067a1`, removed in `ddc9032`). At 100 voters the lead had 50 ms
and three round trips, in place of 250 ms.

| Under `abandon` | As it is | With 50 ms |
|---|---|---|
| Simulated in one region, the longest update of three seeds, in ms | 715 to 791 | 468 to 494 |
| Real, on a busy machine, acknowledgment p99 of two runs | 399, 803 | 328, 387 |

Twelve simulated fleets with other lies, losses, slow disks or slow processors kept their figures exactly. But when two members in five turned 10 ms slower, which pings do not show, it deposed a
correct lead, and a test says that must not happen. An update can still wait out two lying leads, so the p99 would have been near twice the calm one at best.

Heads could form seals as they do certificates, and so prove that a lead is sitting on one. But a lying lead appoints liars as heads, and then there is no proof. Not built.

**Why an update waits out two leads.** A successor seals the wave that it cut while it stood, but that holds only what owners had signed before the stall. They cannot sign again until the round ends (R1). So an update that comes early in one
stall of 290 ms goes into the next wave, which the successor abandons in turn. In four simulated seeds that gave a p99 of 643 to 735 ms. To go faster, the round would have to end before the successor cuts, and it is the lead by then.
