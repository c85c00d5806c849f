# Where a node's processor goes

**The problem.** A node should use 0.1 core. At 100 nodes it uses about 0.18, and that sets the waits on one machine, where a wave is
a queue for the cores.

**Unit costs**, on one core of the test machine, median of 41:

| Step | ms |
|---|---|
| BLS: sign / check one signature | 0.14 / 1.10 |
| Add up 400 / 100 public keys | 0.28 / 0.10 |
| BLAKE3 over 600 values of 2 KB (SHA-256: 0.84) | 1.06 |
| Reed-Solomon, 1.2 MB into 150 shards | 0.47 |
| BLAKE3 over those shards, at 24,192 bytes each / at 16 or 32 KiB each | 1.34 / 0.52 to 0.54 |

A wave costs each node three checks (claims, seal and certificate) and three signatures, about 3.7 ms, whatever the size of the fleet. With all
32 virtual cores busy, each step takes much longer than this: a 100-node wave cost 12 ms a node where the table predicts about 6.

**The budget** at 100 nodes and 15 waves a second, as shares of the machine: idle 39%, BLS 31%, kernel 11%, BLAKE3 3%, Ed25519 2%, the core's own
logic 2%, HTTP 2%, disk threads 2%, TLS 1%, Reed-Solomon 1%.

**A scan's and an update's time** at 600 simulated nodes, with 20 ms between regions and no computing:

| Scan | ms | Update | ms |
|---|---|---|---|
| Wait at the portal | 0 to 10 | Wait for the next wave | 0 to 150 |
| To the heads and back | 20 | Spread, and the lead's cut | about 45 |
| Wait at the heads | 0 to 10 | Claims, seal, votes: a round trip each, and two syncs | about 75 |
| Wait for an open ballot's certificate | 0 to 20 | Certificate to the owner | 10 |

**Tried.**

| Change | Result |
|---|---|
| Subtract the absent voters' keys from a stored sum, and round shards up to whole runs of the hash (`bfaa662`) | by the table, about 1.3 ms less a wave; not measured alone |
| Claims from 64 entries, not 200 | acknowledgment p99 at 100 nodes 156 to 143 ms, one run each |
| A head relays a call before it checks it (`6284299`) | scan p99 46 to 39 ms; acknowledgment unchanged |
| An owner that was slow to check a certificate no longer takes its update for a late one (`a3080ba`) | acknowledgment p99 201 to 156 ms |

We looked for the last of these in the lead's cut for some time. It was in the owner: the clock was read before a pairing in one place and
after it in another, and 2 ms was enough to put an owner off for a whole wave.

**Not built.**

- *Pairwise tags in place of checking multi-signatures.* It would remove nearly all pairings. But a lying lead could then give voters good tags
  with a bad signature, and they would hold a seal that they cannot show to anyone. It also sends each head about 19 Mbit/s of tags.
- *Pairwise tags in place of owners' signatures.* No extra round trip, but a lying owner with lying relays could fill its slot with a value that
  carries no valid signature, which breaks the letter of the third promise.
- *One signature for this round's vote and the next wave's seal.* It saves a check a wave, and makes an update wait two waves.

Moving the pairings out of the scans' way (`spare-thread.md`) met the goal for scans at 100 nodes. For acknowledgments even free pairings are not enough: with
them skipped, p99 was 122 ms against 145, since waves are 90 ms apart.
