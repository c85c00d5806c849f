# What a flooding peer costs

**The problem.** Among 199 liars the busiest correct node took in 470 Mbit/s. With 33 `flood-entries` liars of 100 it was 220, against 22
with none. That node used 0.17 core, no more than in a calm run. So a flood takes the link, not the processor.

**The first plan was a budget of bytes for each peer.** It failed on paper and was not built. One flooder sends 7 Mbit/s. A correct peer may
send 190: a relay in a small cluster carries a large part of the waves, and answers fetches at twice their rate. A budget that spares that
peer stops no flooder, and a shared one would slow the relays first.

**Also not built:** counting every byte that the core has no use for. A node that is behind drops good bundles from correct relays, just
when it needs their connections most.

**Chosen:** count only replies to no request, and all from shunned peers. Each request pays for one message of the largest size, and a
peer earns 32 KB a second besides. A connection in debt is not read, so TCP holds the sender back. Shunned peers are not cut off, because
nodes still take their own entries.

`stillframe-chaos -n 49 --seconds 10 --seed S flood-entries`, before and after, run side by side:

| Seed | Busiest link in, Mbit/s | Busiest node, cores | Scan p99, ms | Acknowledgment p99, ms |
|---|---|---|---|---|
| 1 | 118, 45 | 0.15, 0.15 | 78, 92 | 288, 356 |
| 2 | 123, 25 | 0.16, 0.14 | 75, 81 | 269, 264 |
| 3 | 120, 42 | 0.14, 0.14 | 88, 91 | 305, 298 |

Waits did not improve, and scans were a little slower in all three. These links have no cap. At 100 nodes the busiest link took 220 and 31 in
two runs before, and 83 in one after: the figure depends on whether the lead is a liar, which the flood spares.

No connection was muted in clusters of 4 and 16 with values of 64 KiB, in which one node was paused and another wiped three times.

**Not covered.** Offers and bundles are read at any rate, and they are what is left of this flood. Nor can a reader stop a host that ignores TCP.
