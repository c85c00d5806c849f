# Why service was slow to return

On the real fleet, the last site was served 7 s after a one-way cut had healed, and was ready 7 s after a blackout. The goal is 5.

## A region that could not be heard

**The wrong guess was TCP's back-off.** With 16 nodes in network namespaces (`scripts/bench/regions`), nothing in the transport made a
clear difference. These are the longest acknowledgments in the second after a healing, in seconds. All but the first row have the core's
1 s cap, below.

| | One-way cut, 2 runs | Flaps, 9 healings | Split of 60 s, 1 run |
|---|---|---|---|
| Before | 1.9, 2.2 | 0.6 to 2.5 | 0.8 |
| The transport unchanged | 1.7, 2.4 | 0.6 to 1.6 | |
| No back-off after a dial that timed out | 1.5, 1.5 | 0.7 to 1.7 | 0.6 |
| The same, and `TCP_THIN_LINEAR_TIMEOUTS` | 1.4, 1.9 | 0.8 to 2.3 | 0.8 |
| Dials given up after 0.4 s, not 2.2 | 1.3, 1.5 | 0.7 to 3.1 | |

So the transport stays as it was. The last row would also shut out a link with a long round trip.

**The cause** showed in the simulator, which has no TCP: of 150 members that had been cut off among 600, 147 still held their old snapshot
3 s after the healing. They had heard every certificate, asked for its view in vain, and doubled their wait to 4 s. Simulated with 100
members, three seeds, until every member had an update acknowledged:

| | Seconds |
|---|---|
| Before | 1.9, 3.5, 3.3 |
| Wait at most 1 s for a view (kept) | 1.4, 1.1, 1.3 |
| Ask again at the first pong from a signer after 2 s of none (on top of the cap in `71a55f0`, then removed) | 0.9, 1.0, 0.7 |

The pong is quicker, but it needs state of its own, and does nothing after a blackout, when pongs come and views do not. The cap left a
simulated member on a link of 2 or 6 Mbit/s exactly as it was.

The test for this then found a second cause. With 16 members, a node that had tried every signer went on to all the others, which were
cut off with it, and that took 3.4 s. Whenever it asks one of those, it now asks a signer too.

## A blackout

**The wrong guess was start-up work.** With a roster of 600 a node starts in 0.1 s of processor, and the proofs of possession are not
checked again. Nearly a third of that was [huge pages](huge-pages.md) being cleared. Keys and coding tables were left alone.

**The causes** showed with 100 real nodes on six cores, 6 KB values and four empty disks. Every node was behind, took its link to be slow,
and sent `Skipping` to 40 peers. That reset the connections that its shards were coming over. It left every source whose port was still closed.
And it asked new peers for shards while the first were only busy, at a handshake each.

| | All ready, s | Connections a node | Processor a node, s |
|---|---|---|---|
| Before | 4.3, 3.2, 4.3, 4.1, 5.1, 2.5 | 187 to 217 | 0.20 to 0.23 |
| No skipping until a quorum has answered | 3.7 | 205 | 0.21 |
| No change of source until then | 4.5 | 207 | 0.22 |
| Both, and shards from those who ask this node | 3.1, 2.4, 1.7 | 178 to 187 | 0.19 to 0.20 |
| The same, and the wait for shards doubles at each try | 1.9, 1.7, 2.0 | 163 to 173 | 0.17 to 0.19 |
| The same, and peers already heard come first (kept) | 1.3, 1.9, 2.0, 3.0 | 145 to 190 | 0.16 to 0.22 |

The machine's other work moved these times by a second or more. The last three runs each followed one of the first row's: 4.3, 4.1 and 5.1.
`regions` with 100 nodes on eight cores gave 7.2 s at first, 7.4 and 8.5 with only the capped wait, and 4.1 with all of this.
In the simulator, with work charged and 300 members, the like changes saved a quarter of the connections and at most 0.4 s of 4. It does not model resets.
