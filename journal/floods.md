# What a flooding peer costs

> This entry was written for release 0.1.0. A node still stops reading from a peer that floods it. The lead and the heads are [gone](no-lead.md), and with them the asks that the lead granted.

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

**Not covered.** Offers and bundles are read at [twice the waves' rate](bugs/floods-by-a-member.md), and they are what is left of this flood. Nor can a reader stop a host that ignores TCP.

## Asks that were granted

`flood-asks` cost real scans 1.7x, and not by its messages. The lead granted what they asked for: 100 simulated members ran 43 rounds a second in place of 12, and each node made 63 pairings a second in place of 36.

A limit for each peer was not built. Heads ask for their whole row, and f liars would share any limit among them. Instead, while waves are running, a round that is asked for waits for the next wave's.
Ballots that are only for scans get two a second, and 16 may be saved up (`fe9095c`). With no waves nothing changes. Rounds went back to 12 a second, a node's processor from 0.27 core to 0.17,
and p99 from 17 / 164 ms to 13 / 137, as with no liars. The price is that during a flood, a scan whose polls have failed may wait for a wave.

## An equivocator's bundles

`flood-entries` liars soon prove themselves equivocators, and the core then drops their entries. Those entries still had each node ask for certificates that did not exist, with 53 pings a second.
They no longer do, and an equivocator's bundles now count against its allowance. Its offers do not: they share a connection with its votes, and to lose f votes costs more than to read the offers.
For a like reason a shunned peer's requests and own entries no longer count ([penalties](penalties.md)). A flooder that never equivocates is read as before.

**Not built:** muting peers that send the lead many requests. With all six floods among 100 real nodes, the busiest correct node used 0.19 core, against 0.16 in a calm run.
Correct heads may ask as often as these liars do, and f liars would stay just under any limit that spares them.
