# Why service was slow to return

> This entry was written for release 0.1.0. It has been replaced by [blackouts](blackouts.md).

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

## A region that fell behind while it could not be heard

**The problem.** On the real fleet, 7 of a region's 148 sites were still unserved 9 s after a one-way cut had healed.

**Why no test had shown it.** `regions one-way` cuts the lead's region, and so, by chance, did our first simulation at 600, which recovered in 1 s. That region sees no
newer certificate, so it is never behind. Any other region hears a few more certificates before TCP stalls, lacks their views, and begins to skip.
`measure --unheard-for` and `regions other-one-way` now do that.

**The wrong guess** was a state that a node could not leave. Reading the code found two, and both are mended: a reset could lose a subscription within a node's own group for
good, and a peer that had been told of skipping was told of its end only if it was still a source. Neither showed as the cause of the long wait.

**The cause** was a queue. During the cut each node had found every outside peer down, and after it heard the lead first. So the whole region fetched its views from the lead, which
supplies 16 MB/s: 11 s for 150 views. The lead also declines a peer part way through so large a view, and the peer then waits up to 4 s before it starts again.

The longest scan / acknowledgment in the region after the healing, simulated, in seconds. At 600: `--work 2.5 --updates 10 --scans 2`, two seeds. At 216: three levels, and views as large.

| | 600 | 216 |
|---|---|---|
| Before | 14 / 16, and in the other seed some had not finished after 16 | 5.2 to 5.5 / 5.6 to 5.9 |
| A certificate that ends a silence clears its signers, and the lead and the heads are asked last (`75095d7`) | 0.8 / 3.2 | 0.2 / 1.2 to 1.3 |
| Entries signed while skipping do not lengthen the wait to sign again (`f0b3914`) | 0.4 to 0.5 / 1.4 to 1.8 | 0.2 to 0.3 / 1.2 to 1.4 |
| With later changes to waves and polls, one seed | 1.0 / 1.8 | |

Nodes that had just rejoined also pleaded with every voter, since their needs were 10 s old. Excusing all their detours for a while held back their offers too, and
a test of 16 members took 2.1 s where 2 are allowed. So only pleas and R10 wait.

Real processes on one busy machine showed less, at any site and in one run each. With 208 nodes the longest acknowledgment went from 5.7 s to 3.7. With 100, too few to
swamp the lead, it was 2.0 before and 2.1 after. We have no logs of the seven real sites, so this is a cause that fits them, and not proof that it was theirs.
