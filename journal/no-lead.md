# No lead, and a kernel for the rules

## The problem

Release 0.1.0 had a lead, which cut each wave, proposed each ballot and chose the heads that added up votes. A lead can lie in many ways, and each
way had got its own remedy: [terms](leads.md), [patience](busy-lead.md), [neglect](neglect.md), [proofs](proofs-against-leads.md) and
[an order of successors](leaps.md). Watching and replacing it took 1,681 lines and 40 constants, and was still not enough. On the real fleet of 600, one run each:

| Liars | What happened |
|---|---|
| 199 | No update finished anywhere for 5.0 s, and 5,274 operations timed out |
| 19 | No scan finished anywhere for 1.4 s, and 143 updates timed out |

We first blamed correct nodes' own detours for the second. [That was wrong](stall-among-19-liars.md): one lead had proposed two views, each to half of the voters,
and the fleet sat idle until a timeout. More tuning could only move that timeout.

The code was a second problem. The core was one object of 16,000 lines, with 35 shared fields, whose 13 modules formed one cycle. The map said that `calls`
could not affect an answer, and votes were signed there. A model check could run only a copy of the rules.

## Options for who does the work

Lattice agreement needs no order among batches, so it needs no one to choose one. The figures here are of a timing model, not of running code.

| Option | Verdict |
|---|---|
| Keep the lead, and judge it better | Each new lie had needed a new remedy, and none had brought the liars' cost within twofold |
| Everyone proposes at once | The release had it as a switch for tests. It is live, but messages grow with the square of the fleet |
| Turns at a fixed rate, on a shared beat, with spare turns | Modelled. Acknowledgment p99 was 243 ms against 288 with a lead, and 540 to 810 among 199 liars. Not built, for the reasons below |
| One standing cutter with stand-ins, and no election | Built as `tuning.cutter_rounds`. [cutters](cutters.md) compares it |
| A new order in each round, with stand-ins whose waits follow the quorum | **Chosen** |

The timetable with a fixed rate failed in four ways:

- **Liars set the quorum's speed.** By keeping their shares while a quarter of the sites were cellular, they made seals faster than the rest could vote on them. There was no certificate for over 7 s.
- **Spare turns made work out of lateness.** On busy machines they fired with no fault. Certificates went from 4.5 a second to 30, and processor time rose 3.6 times.
- **Liars could keep the beat split.** With the beat taken from a median of peers, no quorum agreed on it in 15 runs of 15.
- **It had no muster,** so a fleet could not come back from a blackout. With the release's muster switched off, 64 seeds of 200 stalled.

Its safety rules held, after repairs, in searches of about 40 million states at n = 4. So we kept those, and let rounds, not a clock, give out the turns.

## What followed from having no lead

| Decision | Why |
|---|---|
| Nobody proposes a ballot. Each voter votes for its snapshot joined with the live seals (R6) | No one can split the voters by proposing two views, and anyone can finish a cutter's work |
| Two values for one seq join to void (R5) | A voter that refused the second of two rivals could be wedged by any cutter. The price is a new case for clients |
| An owner's vouch stands for its signature (R4) | It saves the round trip and the pairing of [claims](claims.md) |
| Seals lapse after three rounds, and can be renewed (R9) | Liars could otherwise hoard them. In the model, a hoard of 15 s gave an acknowledgment p99 of 1,205 ms against 457. Lapsing for all voters at once would take consensus, hence renewal |
| Four collectors in every round | Steady redundancy hides a dead or lying one with no timeout. With a third faulty, all four are in about one round of eighty |
| Vouches come ever more slowly within a round | It ties the making of seals to the speed of the real quorum |
| The muster stays (R12) | Without it, nothing checks an old disk against other members' locks |
| Only a proof bans a peer | One set of proofs, one ban and one score replace fifteen memories of misbehaviour |

## Options for the code

| Option | Verdict |
|---|---|
| Change the old core step by step, and measure each | That was the plan. The core was replaced whole instead, so no step has a figure of its own |
| Keep the rules in modules of their own | The release did, by convention, and the convention had been broken unnoticed |
| A crate that alone has the keys, with private fields and no clock or messages | **Chosen.** The compiler keeps the timetable from signing anything, and [the model check](checking-the-protocol.md) runs the real rules |

| Without tests | 0.1.0 | The first builds of 0.2.0 |
|---|---|---|
| Lines, with comments and blank ones | 15,900 | 8,700 in the core, and 4,300 in the kernel |
| Named constants that are durations | 96 | 53 in the core, and none in the kernel |

## What it did not give

The model promised faster updates. On the real fleet with no faults, the first builds were about level with the release. Scans were never expected to gain, since their polls had
not gone through the lead. [docs/performance.md](../docs/performance.md) has today's figures.

The orders of cutters and hubs are public, so liars can [pick their seats](liars.md). And every member now talks to every other, so each site must accept connections.
