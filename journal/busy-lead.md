# A lead that is busy and not gone

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** With 199 mixed liars on 150 real machines, thousands of operations missed the 5 s deadline. The simulator showed nothing like it, even with work charged.

**How we knew.** Counting messages by kind showed only that every detour was in use. Timing the lead's turns inside its process showed the cause. It shared two cores with
flooding liars and got about a quarter of one. Its turns took 250 to 500 ms, and voters deposed it after 140 ms of silence. Each successor inherited the whole fleet's asks, offers and
handshakes at once, and went the same way. **The wrong guess** had been that the lying leads did the harm. Correct leads were being deposed.

**What was changed.** Each is a way of asking less of a lead in trouble, or of giving it longer.

| Commit | Change |
|---|---|
| `b3de02b`, `33c8a7b` | Only the first successor cuts a wave before it leads, and one that is calling gets time before the next stands |
| `746eab7`, `7c35f75` | Side batches are repeated rarely, but newcomers to a side track are served soon |
| `82158cc`, `d7e7e02`, `ef4ecca` | Fewer offers and asks go to a lead that the whole fleet waits for, and ballots for scans are held back during a wave |
| `d0531e7` | A busy lead cuts by the calm round trip, and does not stretch its own waits |
| `d0910dd` | A lead that came back from a silence earns slack, and a node takes in at most 64 connections a turn |
| `81d6b8a` | No second round of claims once they have failed, and rivals wait longer |
| `746ab44` | Voters stay impatient while a pleader's entry is left out. They had each lost patience at a different time, so a censoring lead never faced a quorum |
| `730edc5` | Holding ballots back had let `fork` cost scans 6.6x at 100 nodes. A lead now tries again while scans wait, which gave 2.9x |

**Operations that missed the deadline**, in one run of each build as these went in: 19,547, 15,120, 11,228, 217, 22, 1,707, 26,633 and 501. The runs vary more than
most steps do, so we cannot credit single steps. `81d6b8a` had 0, 3,775 and 539 in three seeds, and `730edc5` had 187 in the last of those. No run held a wrong answer.

**That did not solve it.** [neglect](neglect.md) has the next step, after which nine runs of ten had no failed operation. In the tenth, our script killed the nodes while nine updates were still in flight. The release's one full run, on faster machines, had none, and we did not run it with liars on these. So we cannot say that the fleet is better off among liars than it was.

- A run of lying or starved leads still costs seconds, since each takes its own timeout.
- Giving a busy lead longer also gives a censoring one longer. In the last run its victim waited 12 s.
- One lead does too much for a machine that liars share. The design that avoids this has heads form seals and claims too, and leaves the lead only the wave's name.
