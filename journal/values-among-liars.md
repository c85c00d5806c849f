# How values travel among liars

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** With 199 mixed liars, the fleet's median acknowledgment was 782 ms, nearly three times what it is with 199 dead. `measure --work 2.5` showed the same, at 669. To leave the leads' lies
out, we gave 98 of 600 members the 14 lies that touch values: those of owners and relays, and `silent`, `garble`, `flood-entries` and `flood-fetches`. That is seven of each, as in `mixed`.

Figures are simulated, with work charged, in ms. Each is one run of seed 1, over 2 or 3 s that begin 3 s after the lies do. The first steps were measured before they were rebased. Runs at 216 members use three levels and a budget of 3 MB/s.

| Step, at 600 | Acknowledgment p50 / p99 | Busiest node sends, MB/s |
|---|---|---|
| No liars (`493ffa3`) | 259 / 444 | 8.4 |
| The 14 lies (`e4e0bfa`) | 469 / 688 | 24.0 |
| Forgeries are traced (`4e05387`) | 347 / 585 | 26.6 |
| Fewer side batches, less room for large values, and no old views for greedy peers (`64bc38b`) | 341 / 491 | 13.6 |
| With the rest of this entry and other work on calls and polls (`116ae86`) | 312 / 471 | 13.6 |
| No liars, at the same commit | 222 / 311 | 8.6 |

At that last commit, 199 liars with every lie but the leads' gave 298 / 565 and 308 / 437 in two seeds. `mixed` gave 731 / 1,059 and 470 / 1,571, in spans that came just after its lying leads had been replaced.

## The wrong guess

We took the cause to be gaps, since a node sent eight fetches a wave. But the vouchers took only 50 ms in all. The lead's timeline showed nearly the whole wave in hand
after 40 ms, and the cut after 160. Forgeries kept reaching the lead, so it checked all 600 signatures of each wave in one turn. It took that turn for a busy fleet, and stretched every wait.

## Forgeries

| Option | Cost with no liars | |
|---|---|---|
| The lead checks all for 2 s after a forgery, and a doubted slot for ever | None | As it was. The forger stays where it is |
| Every relay always checks what it passes on | 75 signatures a wave, estimated at 15% of a node's processor | Not built. A forgery would prove its sender a liar, but calm fleets would pay |
| Relays check a sample | A few signatures | Not built. `garble` forges one entry in every other bundle |
| A relay checks once it has been warned | None | Kept |

A warning climbs the path that the forgery took, and stops at the forger's neighbours. It replaced the lead's wary time, the doubted slots and a third kind of gap. A relay that
forges after its warning is left and not shunned: a correct one passes on differences that it cannot read. Any subscriber can keep a relay checking, which costs it those 75 signatures.

## Side batches

Liars that withhold or sign old seqs had two side batches cut for each wave, so a ballot had three seals. Each track now has one in 1.2 s, or in 0.3 s if a voter has passed an entry on.
With 33 `withhold` liars among 100, a node's fetches fell from 33 a second to 5, and the busiest node's bytes from 8.2 MB/s to 2.8.

That made `swallow` worse: with 71 liars among 216, p99 went from 485 to 944. The side batches had been hiding a fault. A member that fetched its neighbours' entries for its claim had no gap when it
came to vouch, so it kept a source that sent nothing, and passed nothing on. The same few correct owners missed every wave. Sources are now judged by what they pushed, from the wave's name (`4346d74`), which gave 388.

## Large values

They had a third of the waves' budget, so seven `bloat` liars sent 64 KiB in every wave. They now have an eighth. An owner whose value turns large also takes turns as if f others did so with it.
With 33 liars among 100, measured from the first lie, p99 went from 333 to 119. There are two prices. A correct owner's first value of 64 KiB waits up to two waves among 100 busy members, and
six among 600. And a value that rests for over 16 rounds is written whole (R15): among those liars, real nodes wrote 670 KB/s where they had written 165.

### The first second among real processes

`bloat` cost real scans 2.8x in one run of 30 s, all of it early. The simulator shows none of that, since its nodes share no processor. Traces of real runs showed three costs:

| Cost | |
|---|---|
| The first wave carries 6 to 12 large values, up to four times its usual bytes | Left. Halving it would make a correct owner's first large value wait five waves in place of two |
| Liars equivocate as they begin, since an honest entry of theirs is under way. So a lying lead is deposed in the same rounds | Left. The worst trace had this |
| Side batches then held five and eight large values, which every voter had to fetch and write whole | The lead counted a proven equivocator's pushed entry as spread, although relays drop those. They are now rationed (`ab20e81`) |

The traces did not name those two batches' track, so that they were equivocators' is an inference. Before the change, three runs of 5 to 8 s had only 3 to 14 scans over 38 ms at the node, where a run of 30 s can afford 100.
A fourth, whose lead was deposed, had 56. The machine was too busy to show what the change gains.

## Every site on a cellular link

Simulated with `--telemetry --regions 1 --round-trip-near 80ms --loss 0.5 --link-mbit 20`. Acknowledgment p99, in three seeds at 100 and one at 600, which had few scans.

| Option | 100 | 600 | |
|---|---|---|---|
| As it was | 1,369, 1,556, 1,541 | 2,002 | |
| One grid level | 1,230 in the first seed | not run | Nearly five times the bundles, and all-to-all |
| Owners also send small entries straight to the lead | 1,286, 1,307, 1,288 | 1,727 | Kept (`8111742`) |
| The same, and relays linger a third as long | 1,317, 1,306, 1,244 | not run | No gain, for 40% more bundles |

The median hardly moved: the lead cuts sooner, and the voters then wait for the wave. The seal and the vote alone take 370 a round, and the slowest updates wait for two rounds, so no way of spreading reaches 750.

## Still open

- In the first of those `mixed` runs, the fourth lead made 600 connections in 1.3 s, in turns of up to 170 ms. A stall counts for 4.8 s, so it then waited 300 to 430 ms for each wave.
- `delay` at 216 gives 497 to 527, against 286. The lead waits for late entries, so no voter finds them late. Nodes now [compare their sources](late-sources.md), which recovers a part of that.
- When many relays lie, the correct ones are all crowded, and their subscribers keep trying liars until the moves have grown rare.
- f liars that fetch evenly never count as greedy, so 33 among 100 still draw 16 MB/s from the lead.
- A node reads all that a liar sends. `flood-entries` brings the lead of 100 nodes 250 Mbit/s, and only the transport could stop that.
