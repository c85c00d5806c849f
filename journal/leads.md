# Who proposes

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Any node may propose, but 600 rival proposers would spend their time joining each other's seals. One must speak first, and
be replaced quickly, without an election that safety or termination could come to rest on.

**Options.**

| Option | Why not, or why |
|---|---|
| Rank certificates by proposer, and have each voter drift to the successor that gets certificates (the starting design) | Voters that disagree have nothing signed to settle it. Not built |
| Voters pass every stranger's request on to the lead | One request becomes 600 at the lead. Not built |
| A `term` in the signed ballot | A certificate proves that a quorum was ready for that lead, so all follow at once, and liars alone cannot move it. Chosen |

The term orders nothing and no state is handed over: a voter serves the old lead and its successors side by side. The `leaderless` setting
turns all of this off, and the simulator runs one seed in eight that way, to show that operations finish without it.

A node that is left waiting climbs a ladder: around its head, impatience, a plea to every voter, and its own proposals. Each rung costs
more, and that is where the trouble was (`overload.md`).

**What failed.**

- A voter that had been called directly once stayed that way, because its direct share always beat its head's sum. At 100 simulated
  nodes the lead sent 37,000 messages a second. Direct calls now last only while the head leaves the voter out.
- The same direct calls arrived first, so the head's copy looked like a repeat, and the voter forgot that it had a head. Simulated scan
  p99 was 151 ms, and 52 ms once fixed.
- Voters that were impatient on a censored owner's behalf went on serving the old lead, which then beat its successor to every round. The
  victim waited up to 54 s. They now hold the old lead's calls back while a successor is calling.
- A proposer waited to hold the newest certified view. The simulator found a certificate whose view no one held, because the locks had moved
  on and its proposer had crashed. A node now proposes past a view that it has failed three times to fetch.

## A lead that stays inside the timeout

**The problem.** `dawdle`, `hide` and `fork` never time out, so they kept their places, and scans that met a ballot waited twice as long or more.
Replacing a slow lead had been ruled out, because a busy fleet looks the same.

**What tells them apart.** From a vote to its certificate is one trip through the heads, whatever the wave's size. A poll makes the same trip
without the lead. Each voter times both. Figures are simulated scan / acknowledgment p99 in ms at 216 members, three lying leads in a row, one run each.

| Rule | Result |
|---|---|
| 3 of 4 ballots slower than 40 ms and two round trips; the voter then stops serving the lead | `dawdle` 118 / 548, `hide` 747 / 842. Only some voters complained, and those fell behind |
| 35 ms and 1.5 round trips; it serves both the lead and its successors (`c8cbd64`) | 52 / 280 and 54 / 279 |
| 3 of 16, to catch `fork` (`ce2f6d4`) | On 600 busy real nodes with no liars, it replaced several leads |
| Also 1.5 times the node's own polls; 4 of 16; no verdict while the node is short of processor (`87e9423`) | 52 / 287 and 51 / 283. Each `fork` lead lasts about 3 s |
| The verdict waits three ballots (`80b0bc6`) | Without it, a fleet that turned slow all at once lost its lead before any poll showed why |

A complaint falls in a round that is a multiple of a power of two, which doubles each time. So a slow fleet changes its lead ever more rarely,
and voters with different counts still complain together.

## A lead or a head that hangs

The longest simulated update was 643 ms at 600 members. Each row adds to the last, at 216 members unless it says otherwise.

| Change | Longest update, ms |
|---|---|
| The first change of lead no longer adds to patience; silence ends after a heartbeat and 2/5 of patience; waves stay in step ([gaps](gaps.md)) (`c8cbd64`) | 442 at 600 members |
| Heartbeats every 50 ms, not 75; a successor skips the claims | 396 to 480, and once 637 |
| It awaits the last wave's owners. In the bad run it had cut a wave of three stragglers | 386 to 482 |
| It does not put the next wave off (`5aedd9d`) | 408 to 534. The p99 fell from at most 456 to at most 430, and the longest did not |
| A hung head: a node that sees entries of an unknown round asks their sender for the certificate (`5aedd9d`) | from 396 to 471, to 333 to 392 |

On real machines a hung lead still cost 842 ms. [connection-storms](connection-storms.md) has the cause.

## A lead that one node has shunned

On the fleet, one correct node's updates failed for 15 s. By its counters, it had been a head and had caught a member's bad share. That member later led, and led well,
so this node alone ignored every call. A shun now lapses after a second while its object is the lead (`1b46e22`).

## A lead that censors, on a busy machine

With 100 real nodes on a host ten times overloaded, a censored owner's updates passed their deadline. A voter's two waits had grown with its patience. They now end after 800 ms
if three rounds have passed. The one run since then passed, with a longest wait of 3.9 s.

**Still open.** With no jitter, at 100 simulated members, `dawdle` stays just under the limit and keeps its place, at 73 / 426. A lead that censors one slot is deposed only after pleas and two waits. At 100 simulated members three such leads cost their victim up to
3.3 s. At 600 the waits are longer, and the victim can probably miss the 5 s deadline. That has not been measured.
