# A liar that succeeds itself

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** A voter that had been impatient for six steps served a successor of any term, since voters that began to wait at different times count differently. An independent reader of the code built a liar that
seals nothing and stands for its own next term every 20 ms. If the seven members after it in the succession are faulty too, voters reach the seventh step before a correct one stands. The liar then wins, and is followed by
the same seven. No seed had found this, because none of our liars picked its term. `usurp` now does. The succession is public, so an attacker can pick whom to corrupt.

Figures are simulated updates' median / longest wait, in seconds, as the range over four seeds. No history held a wrong answer. The liars that take turns, stand early or hoard were patched nodes, and are not in this repository.

| | Before (`d47c3c0`) | Now |
|---|---|---|
| 25 members, a liar and 7 hung successors, over 30 s | 7.5 to 7.9 / 17 to 22. It never lost the lead | 0.3 / 3 |
| 49 members, two liars that take turns and 12 hung, over 20 s | 9.1 to 9.7 / 19 to 21. Nor did they | 0.3 / 7 to 8 |

## What we tried first

| Option | Verdict |
|---|---|
| Don't restart the wait before a plea at each new term | Tried against the same liar in a [slow quorum](slow-quorum.md). The stall remained |
| Never serve the outgoing lead again | Two liars take turns |
| Serve no further than f+1 terms ahead | Three runs of faulty members still close the circle. Not built |
| Double the six steps at each lead that comes from further down, until one has lasted 5 s (`f192b44`, `201aae1`) | It beat that liar. Smarter ones served well for 5 s between leaps, or had their terms certified together and showed them in order. They kept the lead for 22 to 39 s, or for good. Removed |
| Let successors count round in a circle | Three of 100,000 seeds stalled, all with four members. We think that voters who knew of different terms could no longer reach each other's successors |
| Draw the order from a certificate | Its proposer picks the challenge, and three tries put a liar first. Not built |
| Draw it by a verifiable random function | It would remove runs of faulty successors. But the lead would no longer follow from the term, which all of `lead/` assumes. Not built |
| A successor shows f+1 votes, and voters adopt its count | Liars would then go by the quickest voter's count, and not the slowest's. Not built |

## Why the leap was there, and what replaces it

The leap let a late voter reach the successors who were standing. We turned that round: **voters never leap, and successors come back** (`1b1dcb1`). A second reader then found two cases that had become much worse.

| Case | `d47c3c0` | `1b1dcb1` | Remedy | Now |
|---|---|---|---|---|
| The lead and 15 successors of 49 are dead, and a voter of the bare quorum restarts: time to a lead | 2 | 10 to 15, and 45 among 100 | That voter may leap | 2 |
| Five of 16 in a row hang, and the next five have 800 ms round trips: longest update | 11 to 14 | 30 | Turns of up to 8 steps | **15 to 22** |

The first remedy is safe for a reason that we had missed. A voter knows whether it served this lead while the lead stood. Any two quorums share a correct voter, so those who did not are never a quorum, even with the liars.
Only they, and voters that were paused or restarted since, may leap. Liars can cause neither. Our first version worked that out afresh at each call, and so stopped leaping after the first call that it served.

The second case is still worse than it was. With the hung members spread out and 400 ms round trips, the longest update went from 8 to 17 s down to 4 to 10.

## Two leads

Calls and pongs spread the highest certificate, but the highest term can be in a lower one. A liar could show that to half of the voters, who then followed another lead for 40 s or more.
A node whose term is not in its highest certificate now passes the certificate along the grid. Following the highest certificate's term would have needed no message. But the old lead's last ballot often
wins just after its successor's first, and would put it back.

## The seed that stalled

Seed 49725 stalled at `201aae1` and `a9ada77`: 32 members, no liars, an asynchronous network and a bare quorum. **We blamed the doubling, and so does `a9ada77`'s message. That was wrong.** Our next guess, that successors gave up
too soon, was wrong too. Printing every node's tallies showed the cause at once. Voters with quick clocks held back the lead's calls, for one pleader after another. One voter with a slow clock, often the lead itself, was still patient.
So the lead's ballots had 19 to 21 of 22 votes, and so had its successors', for up to 9 s a round.

Voters now hold a lead back only by turns while no one wins. With the timers of `a9ada77`, that seed's longest wait went from over 60 s to 6. Over 23 other seeds with its settings, the longest went from 20 to 29 s, and the median from 6 to 4.

**The slowest passing seeds were worth reading too.** Seed 10073 then took 55 s of the 60 allowed, and we suspected the new rules. But the fleet was well, and one owner was not signing. Its wait between entries (R1) had doubled
through the faults, and its last entry lay below the floors of those that had restarted. The wait now starts over when a quorum returns (`aba776d`). Over 24 seeds with those settings the longest wait fell to 11 s, from 35 at `a9ada77`.

## Liars that withhold votes, where some voters are slow

This was the hard part. A liar gets a quorum from the quick voters and its friends. A correct member needs the slow voters too, and the quick ones do not know that, because the liars answer their roll call.
Runs are of 100 s. Five of 16 members are slow, or one of four, and the round trip is theirs.

| Liars | Round trip, ms | Longest update before, s | Now |
|---|---|---|---|
| Five of 16 stall, and each stands as early as it can | 80 | 5 to 10 | 2 to 3 |
| | 200 | 15 to 24 | 6 to 9 |
| | 800 | 45 to 51 | **36 to 42**, and liars led throughout |
| They also hoard certificates of their terms | 80 | 33 to 104 | 2 to 10 |
| | 200 | 69 to 90 | 14 to 18 |
| Five of 16 censor | 80 | 12 to 22 | 4 |
| One of four censors the slow member | 400 | 42 to 49 | 8 to 16 |
| | 800 | **No update of the victim finished** | 21 to 54 |

| Change | What it did |
|---|---|
| A calling successor gets a whole patience | Most of the gain at 80 ms |
| The first steps double while leads are passed over | Without it, the censored member at 400 ms waited 19 to 37 s, against 8 to 9. At first it was forgotten only at the next change, which could then take 3.4 s |
| Slow voters add neither that nor unrest | Both had widened the gap that they were meant to close: patience was 0.7 s at quick voters and 4.4 s at slow ones. Under hoarders at 200 ms, 23 to 49 s became 14 to 18 |
| Voters stop vouching for a lead that goes on censoring | A far victim is never caught up, so it never pleads for long. Complaints lasted too short a time for the slow voter to join in |
| They do so again under a later lead only for a newer entry | A third reader found that one dead owner's entry, below the floors of f+1 restarted voters, unseated 8 correct leads in a minute. It now unseats one. That cost the censored member at 400 ms: 6 to 8 s before it |
| Only if the owner has signed again | It unseated none, but a far victim signs rarely, and waited 20 to 44 s. Not kept |
| They hold back all of its calls | The same gain, but a voter that was alone in that would fall behind. Not kept |
| Patience itself doubles while leads are passed over | Worse: the censored member at 400 ms waited 26 to 32 s, against 8 |
| The victim pleads although it is behind | No gain |
| A slow voter serves successors as soon as it hears one | Liars and a third of slow members could then depose any lead. Not built |

## What remains

- A run of faulty successors costs up to a second each, once. Twelve cost 7 s.
- With f liars and members at 800 ms, updates take tens of seconds, as the table shows.
- One owner's complaints grow rarer each time, up to an hour apart. A far victim of many censoring leads in a row depends on those.
