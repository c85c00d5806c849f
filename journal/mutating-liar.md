# A liar that changes fields and then signs

Neither the fuzzers nor the seeds had found [two views with one hash](bugs/one-hash-two-views.md) or [the stray cell](bugs/stray-cell-crashes-voters.md). Damaged bytes seldom pass a signature or a hash, and their sender is soon banned.

## Design

| Choice | Why |
|---|---|
| Fields are found from Borsh's own calls to write and read | No code names a type, so a new kind of message is covered at once. A decoder that asks for another width is given one, so changed tags and lengths still decode |
| In each life a liar changes only a few kinds of message | One false certificate gets it banned, and would hide all its other lies |
| It signs and tags again, hashes its own batches, and packs again what was compressed | The code behind those checks is what had not been reached |
| It may write the preimage of any hash in a message over that message | That is the general attack on a hash that stands for two things. It learns preimages from its own node's `hash_of`, and knows nothing of annexes |
| Sellers run real desks, but are given no values | The other checks cannot follow a value that has claims |

The model that wrote it had read both bugs. No mutation or check names them, but the last three choices were made in that knowledge.

## Runs

| Code | Seeds of `--mutants` | Processor time | Failures |
|---|---|---|---|
| 0.4.0 | 0 to 1,999 | | 44 panics in the pool, the first at seed 127. 78 salvages that lost claims, the first at seed 71. 18 false alarms |
| 0.4.0, with only the fix for views | 0 to 499 | | 11 of those panics and 3 false alarms. None of the 15 salvages failed |
| 46bf45b6 | 0 to 5,999 | 58 minutes | 8 false alarms |
| With the trial of [a cap for each cutter](bugs/stocked-seals-split-ballots.md) | 6,000 to 8,499 | 25 minutes | None |
| 78cc5e7b, before its last rebase | 20,000 to 24,499 | 41 minutes | None |

The false alarms were two mistakes in the simulator's checks, which no seed with claims had met. It counted a light site's claims against the limit of its value, and took a void annex for a value in the wrong cell.

`run 0 600 --mixed --lie mutate` adds thin links and routers. It was stopped after 23 minutes of processor time. Seeds 93, 124 and 159 had failed the check of votes. In the one that was traced, a router had held back a repeat of an earlier vote. The check now allows for that, and all three pass.

Seven real nodes also passed `stillframe-chaos -n 7 mutate mutate+blackout`, and the routers passed 30 seeds of their own test.

## Not covered

- On 0.4.0 it reached the false view only through salvages, and never through a fetch.
- Salvages are decoded and joined, but no fleet is restarted from them.
- Light sites do not reserve, and a lying gateway does not make its own tags again.
- Without `--mixed`, voters leave the rounds only when a seed thins their link, so few changed answers reach a lifeline.
- A stall counts only once it has lasted 60 simulated seconds.
