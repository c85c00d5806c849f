# Liars for rounds with no lead

**Problem.** The old liars deposed leads, sat in for heads and refused calls, and none of that is left. Seeds with silent
liars alone passed, which showed little. These lies were written from the code, by someone who had not written it.

## Choices

**A second cutter beside a real node.** Changing the node's own messages is enough to drop, delay or spoil them, but it can never
hide a seal: voters send their shares to four collectors, and one correct collector tells everyone. So the sealer asks only
as many correct voters as make a quorum with the liars, and gets their shares by repeating the cut. A scripted node with no real
one inside was the other option. It would have had to follow rounds, restarts and rosters by itself.

**Seats.** Random seats give liars a third of the first hubs, and scans hardly notice. The order of hubs is public, so a lie now names
where it sits. The order of cutters changes each round, and fixed liars cannot be first in all. So they take the first places of 32 rounds, and
one seed in seven makes a single order stand for ever.

**A wrong guess.** The first measurements had every lie of a hub cost nothing. They had told no lie: the simulator gave polls
to a thread that the liar did not stand in front of. Read the count of lies before the waits.

## What they found

| Lie | What happened | Cause | Fix |
|---|---|---|---|
| `half-spread`, `stale-seq` | No update ever finished, while rounds raced | Each round's end put the next wave off by a period | A wave that is still to come keeps its time |
| `flood-more`, `flood-polls` | Scans starved, with the least caps | A node's own polls shared a hub's open questions with everyone's | They have a hub of their own |
| `dole+stifle+half-spread` | Collectors passed certificates round without end, with the least caps | One that was not kept was news every time | Only what is kept is news |
| `churn`, `climb`, first in a standing order | A round never ended | Two liars handed a voter's place for cuts to each other, past those that waited | A free place goes to the head of the queue |
| `clog`, `churn`, first in a standing order | Updates took over a minute | A slot's run came only once in 32n rounds | Runs follow each other, once in 3n rounds |
| `rival`, `fork`, `pile` | Rounds ended before their waves | A cutter kept its rank for three rounds, and stand-ins were served before the wave had begun | A late cut ranks lower, and stand-ins wait for the wave |

One change did not help, and was dropped: ignoring a cut's beat unless half of the wave had arrived. The acknowledgments' p99 under `fork` went from 529 to
948 ms in one run, and under `rival` from 922 to 1,933.

## Rounds that served few

On the real fleet, 199 mixed liars slowed rounds from 4 a second to 1. A trace of 200 and 600 simulated members on busy machines showed rounds
that ended without their waves. Each such round costs every node two pairings and a sync, and its wave's bytes are then sent again.

| Cause | Fix |
|---|---|
| A liar's cut of one entry set the stand-ins' clocks, ended their probes, and held the wave's vouch back by most of a step | A cut of under a quarter of the wave is **slight**. No stand-in that could cut twice as much waits for it, and it does not pace the wave's vouch |
| Liars' cuts and the rivals of a certified one were sealed in the next round, and ended it | A stand-in's slight cut waits for the wave's. A voter that holds only slight seals of earlier rounds puts off its vote |
| A cut from rank k made all k before it step in at one instant | They keep their order, and ignore such a cut until they have its values |
| A bad share with no name convicts nobody, so it spoilt each new collector's first sum | Among liars, collectors check names as shares come, and the first cutter checks entries as they come |
| Liars in the first f places of a standing order cost f steps a round | After eight steps, each step also goes to one member further down. That distance doubles in four steps |
| With wild clocks and a bare quorum of 40, a round took 55 s: cutters replaced each cut before the slowest voter came to it | A cut with no flaw is repeated, and a collector keeps its fullest tally |

The fixes were measured together. These are acknowledgments' p99 in ms, one run each, with 33 of 100 lying: `measure -n 100 --work 1.6 --settle 2s --scans 0.5 --lie-late --lie NAME`.

| | `fork` | `usurp` | `rival` | `pile` | `clog` | `churn` | `climb` |
|---|---|---|---|---|---|---|---|
| Before | 588 | 465 | 411 | 704 | 688 | 742 | 561 |
| After | 286 | 238 | 237 | 344 | 393 | 490 | 517 |

With 66 mixed liars among 200 members, four to a core, p99 went from 786 to 636, and a node's driver from 85 ms a second to 76. At 100 members on machines
of their own, `mixed` and `silent` did not change beyond the spread of five seeds. The simulator never showed the fleet's fall to one round a second, so the cure of that is unproven.

Two changes were dropped. A cutter that had moved up by its own bans waited half a step, which took the scans' p99 under `garble` from under 55 ms to 70. And
stand-ins came in groups that doubled, which would make up to 64 rival cuts at once.

## What is open

[figures-of-early-0.2](figures-of-early-0.2.md#what-liars-cost) has the figures.

**Liars in the first hubs' places.** With f of them, a scanner must pass over a third of each block. It tries two hubs and then four at a time, within a budget, and
those beyond the eighth ask only once in 16 gaps, however many scanners have turned to them. Liars can sit in the front of any public order. Either
the order after the first hub must be one that they cannot foresee, or the search must widen fast and a popular hub must ask at full pace whatever its rank.

**The first second of silence.** A quorum needs every correct voter, and each fetches a third of the wave from row mates, some of whom are silent too. The p99 is 670 to 1,280 ms.

**An owner whose relays all lie** waits 2 to 4 s. Its patience is three times what its last entries took, which includes the wait before it pleaded, so it feeds on itself.

**Rivals among correct cutters.** Bans are private, so two members can both think themselves first. Voters then split, and the round takes a second vouch and a second vote.
