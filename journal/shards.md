# Storing a shard instead of the wave

> This entry was written for release 0.1.0. Every voter still codes the whole wave. The lead is [gone](no-lead.md), and a shard now lasts for the three rounds of its seal (R15).

**The problem.** Writing every value costs 3.8 MB/s a node at 100 nodes, and about 8 MB/s at 600. The target is 0.3.

**Options.**

| Option | Verdict |
|---|---|
| Each voter works out only its own shard, with no commitment | After a blackout, 201 good shards cannot be told from 199 bad ones. Not built |
| The lead commits to the shards, and each voter checks only its own | A lying lead commits to rubbish for its friends' shards, with the same result. Not built |
| Add homomorphic fingerprints to that | Sound, but it means writing our own cryptography. Not built |
| Every voter codes the whole wave, and checks the root | Built in `d1e1720` |

We feared that the last would cost 8 ms a wave. Letting four voters share each of 150 shards makes shards large enough for SIMD, and it costs
about 1.2 ms. Any 201 voters still hold 51 different shards.

**Measured** at 100 nodes on one machine, three alternating runs a side (`tuning.code_from_bytes` turns it off):

| Shards | Disk, KB/s | Scan p99, ms | Acknowledgment p99, ms |
|---|---|---|---|
| off | 3,811, 3,811, 3,803 | 34, 33, 34 | 133, 131, 131 |
| on | 235, 252, 246 | 40, 37, 38 | 157, 141, 144 |

Shards cost about a tenth in both waits on this machine's fast disk, for a second sync and the coding. They write 15 times less. We keep them,
because a site's flash would otherwise wear out, and 600 nodes would write 5 GB/s.

**When a shard may be dropped** was the hard part. A vouched batch may have a seal that no one has shown yet, so the starting design kept such
shards until covered, with a cap for each proposer. A dead owner's entry is never covered, and would use up an honest proposer's cap for good.
Instead a coding names its round, a vote rests on shards only in that round, and any whole snapshot of a later round releases them. That needs
one new argument: a restarted voter may drop the part of its lock that a later round has passed over. `docs/dev/spec.md` gives it.

The same argument removes the need for spare shards. A wiped node comes back with a whole snapshot of a later round, which stands in for the shards
that it lost. Our first version missed that this snapshot must itself be stored whole. Reading the argument again found that, and no seed had.

**Digests are not stored** for coded batches. At 24 KB a wave they would have doubled the writes. A restarted node hashes the values that it decodes.
