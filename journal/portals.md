# Portals follow from the roster

> This entry was written for release 0.1.0. It has been replaced by [hubs](hubs.md).

**The problem.** On slower machines the fleet's scan p99 was about 200 ms, with a median of 70. A portal was one of the heads, and so the busiest member. The lead took a busy head for
a bad one and replaced it. The new portal had to connect to its whole block, which made it slow in turn, and meanwhile its scanners opened other portals, each of which asked every row.

| Option | Scan p99 on 150 machines, ms |
|---|---|
| As it was (`fbbf74b`) | 188 to 345 |
| [Heads make the certificates](certificates-at-heads.md), alone | 218 |
| Always poll through two portals (not committed) | 298, against 217. The heads' work doubled |
| Portals from the roster, never heads or the lead if that can be helped (`fc99f52`), with heads replaced [only on their voters' word](bad-shares-and-heads.md) | 106, against the release's 208 on the same machines |
| The same, on another set of machines | 129 to 172 in five runs, against 208 to 345 in three |

The last two changes went to the fleet together, so we cannot say how the gain divides.

**Details that mattered.**

- A block has at least four portals, and the fleet at least twelve, so that liars are unlikely to hold all that a scanner tries first.
- The first two of a block connect to everyone in advance. Spare portals ask less often than first ones, so a stall cannot multiply the heads' work.
- A scanner tries its block's second portal next, and then another block's first, which is asking every row already.
- Blocks are kept to about 400 voters (`8279a02`), since a portal's bytes grow with its block.

**The price.** A lying portal keeps its place. Simulated at 100, scan p99 under `skim` went from 37 to 102, under `delay` from 37 to 65, and under `garble` from 48 to 90,
for that reason among [others, since mended](portal-records.md). Liars also know the portals in advance, though a lying lead can no longer appoint them. `censor-scanner` got its strength from that, and now meets its victim only by chance. Two scripted
tests cover a scanner that its first portals, or all of them, ignore.
