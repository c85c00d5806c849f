# One wave in flight, or several

> This entry was written for release 0.1.0. There is still one wave a round, but the lead is [gone](no-lead.md).

**The problem.** An update waits for the wave before it to be certified, and then for its own. Overlapping waves might cut that.

**Both were built.** `6ef5bcc` opens the next round with an empty ballot as soon as a wave is out for sealing. Simulated, one run each:

| Network | Waves | Rounds a second | Acknowledgment p99, ms | Scan p99, ms | Messages an operation | Disk, KB/s |
|---|---|---|---|---|---|---|
| 256 nodes, 1.2 MB a wave, 20 ms | one | 6.7 | 283 | 53 | 20.2 | 202 |
| | several | 13.0 | 354 | 54 | 24.9 | 8,220 |
| 144 nodes, 80 ms, 0.5% loss | one | 1.3 | 2,545 | 586 | 7.6 | 10 |
| | several | 2.0 | 2,646 | 582 | 8.3 | 236 |

**Why several lose.** On the fast network the link's budget allows a wave every 150 ms, and a wave takes about that long, so there is nothing to
overlap. Each extra round costs every node a pairing. And a batch is then certified a round after its coding, so its values must be written whole.

We expected a gain on the slow network and got none. The trial still cuts a wave only once the last is certified, so it overlaps the spread with the
votes and nothing more. A full pipeline might do better there, but would need shards that last for two rounds.

**Chosen:** one wave.
