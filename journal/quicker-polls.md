# Quicker polls

**Decision.** The beat no longer drifts. A poll that needs every block lets no turn go by, and leaves a backup with the next turn's hub. Members whose machines often pause give up their turns as hubs.

Times are in ms, on [the mixed fleet](../docs/performance.md#method), at fibre voters outside the tenth of the machines that lost most time.

## The problem

A poll needs one round trip of 20. It took [36 with 121 voters and 56 with 600](where-the-time-goes.md#single-requests), and twice that in the slowest scans.

**The question for the fleet.** Who holds up each poll, and for how long? The simulator's pauses are a guess, so a build logged each poll's reports and each question's answers on all 150 machines.

## Where a poll's time went

| Median, for a block in another region | 121 voters, a guest's poll | 600 voters | The least |
|---|---|---|---|
| There and back | 20.4 | 20.7 | 20 |
| The wait for the turn, with the bursts' queues | 5.3, or 8.1 for a voter's own | 9.7 | 2.4, or 6 among 600 |
| The question, until the first report | 5.5 | 8.7 | 2.2, which a ping takes |
| **The whole poll: median, p99** | **32.5, 43.5** | **53, 91** | |

- **With 121 voters the poll is not the tail.** Any three blocks of four will do, and a slow hub is simply left out. The slowest scans are the pauses of the follower's own machine, and of its gateway's.
- **The beat fell behind by 2 to 5 ms each second.** Questions take longer than half a ping, and each member followed the others' late words. Scanners ignored errors under 2 ms, so they aimed at turns 2 to 3 ms later than they could reach.
- **With 600 voters, half of the polls let a turn go by,** since one ask in eight passed over a hub that had been late. Such a hub was tried again only in a census.
- **One poll in six took over 68, and four fifths of those lacked just one block.** Its hub had asked late (a third), had passed the poll on (a third), or had paused over its question (a quarter). Two fifths of those hubs were on the worst tenth of the machines.
- **One poll in ten meets a vote,** and then takes about 70. Votes lie too far apart for [the poll to confirm the ballot](poll-for-certificate.md), so two thirds of those wait for the certificate.
- The read thread's profile is flat, and tags are a hundredth of it. Its cost is wake-ups and packets.

## What each change gains

One run of 600 voters changed its switches every half second, for 34 s. Each row has about 4,000 polls, and all have the new beat and let no turn go by. The worst machines lost half of their time.
A p99 moves by about 10 between rows that should be alike, and a p90 by 5.

| A poll | Median | p90 | p95 | p99 | Reports |
|---|---|---|---|---|---|
| Before any change, on other machines | 53 | 75 | 80 | 91 | 23 |
| The beat, no turn let go by, and earlier reports | 46.5 | 73 | 80 | 100 | 26.5 |
| With backups | 48 | 67 | 76 | 96 | 28 |
| **Those, without the earlier reports** | 46.5 | 61 | 67 | 85 | 24.4 |
| With steady hubs, and no backups | 43 | 61 | 73 | 91 | 25.6 |
| **With steady hubs and backups** | 45 | 59 | 65 | 82 | 26.4 |
| Backups that last until the first hub has reported | 47 | 61 | 68 | 86 | 31.5 |
| That, with steady hubs | 44 | 56 | 61 | 83 | 29 |
| That, with no report for the slow voters | 44 | 56 | 63 | 83 | 21.6 |

In that trial a third of the voters gave up their turns, and now a quarter may.

**In whole scans,** one run of a build without steady hubs took the median from 37 to 36 with 121 voters, and from 37 to 34 at the voters, which now use the turns that followers' polls do. With 600 it took it from 54 to 52, and the cellular sites' p99 from 360 to 214.
Its fibre p99s were higher, at 73 for 64 and 126 for 111. Runs with no change to polls gave 64 to 77 and 111 to 137 in that series, so no gain at p99 is shown there.

The build that was kept then ran in turn with one from without these changes. Every history passed, and no call failed after the warm-up.

| Scans: without, then with | Fibre: median | Fibre: p99 | Cellular: p99 | Thin: p99 | Acknowledgments on fibre: p99 |
|---|---|---|---|---|---|
| 121 voters | 37, 35 | 55, 52 | 195, 184 | 1,256, 1,219 | 375, 370 |
| Again | 37, 36 | 55, 52 | 181, 176 | 1,462, 1,585 | 338, 332 |
| 600 voters, once | 53, 53 | 110, 103 | 419, 594 | 1,164, 1,997 | 630, 710 |

**With 600 voters that run shows no gain beyond the noise,** and its slow links and acknowledgments were worse. Three other builds in that series gave 112 to 151, 350 to 702, 1,496 to 2,399 and 685 to 860. The aims of 48 and 65 are both missed.

## The designs

**A backup** is the same poll, marked as idle and not thorough, which no other is. The next turn's hub drops it on seeing the first hub's question. It is paid from the budget for further hubs, so it stops under load and strain.
A hub that has been late now always gets its poll, and the next a full one.

**Steady hubs.** Scanners that differ over a hub cost a whole block a further question, and each sees any one voter only five times a second. So each member adds up how late its own timers are, which ranks machines much as their stolen time does.
The worst say so every 8 s, in a pong that answers no ping. That costs a node among 600 about 20 packets a second at most. A liar gains no turn by any word, but its share rises by up to a third while correct members give up theirs.

Beside 0.5.0, an old hub treats a backup as a poll, and passes on one for a turn that it does not take for its own.

## What lost

| Attempt | Result |
|---|---|
| Two hubs in each block | 55 / 89 for 53 / 91, and twice the reports. With 121 voters, 2 ms slower |
| Turns half as long | 51 / 96 for 53 / 91, and twice the questions. Nothing with 121 voters, where the beat then drifted faster |
| A first report at 1.4 times the wait for most of the block | A replay of the trace promised 2 to 4 ms. The fleet showed none, and more reports |
| A word from the first hub that it has reported | Perhaps 3 ms at p90, for an eighth more reports and another kind of message |
| No report for the slow voters | No loss at p99 and a quarter fewer reports, but nothing then bounds a poll whose two hubs fail |

**Wrong guesses.** We expected waves to make the slow polls, but those come at any point of a round. And a run of polls at 100 ms was our own trial's doing: it changed the ticks' length, so hubs met ticks that they had used.

## What stands in the way

With 600 voters a poll that meets no vote has a p99 of 89, and half of the slowest scans are at a dozen machines that pause themselves. The next step would be the polls that meet a vote: voters answer again only for 24 ms, and a hub reports again only at 51 of its 56.
