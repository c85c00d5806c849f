# One signature for a wave

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Every node checked every owner's signature: 10 ms a wave at 600 nodes, more than all its other work.

**Options.**

| Option | Verdict |
|---|---|
| Have only some voters check each entry | Safety needs f+1 checkers among the signers, so it saves a third at most. Not built |
| A multi-signature for each row, made locally | 24 different messages cost about as much to check as 600 signatures. Not built |
| Pairwise tags from each owner | Cheapest, but weakens the third promise (`processor.md`). Not built |
| Owners multi-sign the batch's id before vouching | Built in `832b480` |

It costs a round trip and a third pairing. An owner checks only its own part of 32 slots, which has come from near by, so the round trip overlaps
the end of the spread. The lead waits for 15 owners in 16, and the rest are checked one by one.

**Measured** on one machine, full rates, three alternating runs a side (`tuning.claims_from` turns it off):

| Nodes | Claims | Scan p99, ms | Acknowledgment p99, ms | Median CPU, cores |
|---|---|---|---|---|
| 100 | off | 43, 41, 41 | 145, 144, 137 | 0.187, 0.186, 0.192 |
| 100 | on | 40, 37, 38 | 157, 141, 144 | 0.173, 0.177, 0.173 |
| 300 | off | 254, 237, 245 | 710, 669, 648 | 0.070, 0.074, 0.078 |
| 300 | on | 175, 159, 158 | 558, 522, 512 | 0.070, 0.071, 0.072 |

At 300 nodes the machine is full either way, so the saving shows as more waves.

**Wrong guesses.** We put the break-even at 200 entries, from unit costs. A small batch of signatures costs more each than a large one, and
claims already win at 100, so the default is 64. We also expected claims to remove most of a node's work. They take Ed25519 from 16% of the
machine to 2%, but add 11% in pairings. Where even a row is far away the round trip costs 245 ms, so claims are skipped there.
