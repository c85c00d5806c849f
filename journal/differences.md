# Sending a value as a difference

> This entry was written for release 0.1.0. Values still travel as differences. The heads and portals are gone, and [hubs](hubs.md) take turns.

**The problem.** Telemetry changes a tenth of its fields at a time, yet every node received all 2 KB in every wave.

**Options.**

| Option | Verdict |
|---|---|
| XOR with the last value | One number that gains a digit shifts all that follows. Not built |
| Compress each connection | Every relay would pack each value again for each of its subscribers. Not built |
| The owner packs once, with zstd and its last certified value as the dictionary | Built in `f6c8f38` |

Every node that keeps up holds that value. One that does not fetches the entry whole, as it would any that it had missed. Relays pass the packed
form on unopened. The signature is still on the whole value's digest, so nothing about safety changes. An owner whose values do not pack tries
again only every eighth time.

**Measured** at 100 nodes on one machine, telemetry at the full rates, three alternating runs a side:

| | Median link, Mbit/s | Busiest link, Mbit/s | Scan p99, ms |
|---|---|---|---|
| Whole values (`bc3c6fd`) | 28, 27, 20 | 80, 40, 38 | 41, 43, 77 |
| Differences | 2.5, 2.6, 2.6 | 13, 13, 14 | 45, 43, 44 |

The host was noisy in the third run with whole values.

**What remains.** The busiest nodes are heads and portals, whose traffic is polls and calls, not values. They miss the 10 Mbit/s target. Passing
those roles around would even that out, and we have not tried it. Waves are still paced by their unpacked size, because that also bounds hashing
and disk writes.
