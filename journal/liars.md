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

## What is open

[figures-of-early-0.2](figures-of-early-0.2.md#what-liars-cost) has the figures.

**Liars in the first hubs' places.** With f of them, a scanner must pass over a third of each block. It tries two hubs and then four at a time, within a budget, and
those beyond the eighth ask only once in 16 gaps, however many scanners have turned to them. Liars can sit in the front of any public order. Either
the order after the first hub must be one that they cannot foresee, or the search must widen fast and a popular hub must ask at full pace whatever its rank.

**Seals from liars that keep their votes.** A quorum then needs every correct voter on one ballot. Each seal that is shown to some of them costs a fetch and a
second vote, and holds back the next vouch by most of a step.
