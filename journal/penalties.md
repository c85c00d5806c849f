# What a node does about a proven liar

> This entry was written for release 0.1.0. It has been replaced by [no-lead](no-lead.md).

**The problem.** Among 100 real processes, 33 `slander` liars cost acknowledgments 4.0x and scans 1.9x, and `twins` cost scans 2.4x. There was one penalty,
shunning, which ignored a peer for ten minutes. A proof of equivocation carried none beyond a side track.

Simulated figures are scan / acknowledgment p99 in ms, from `measure --regions 1 --round-trip-near 300us --work 2.5 --warm-up 0s`, one run each. Without liars they are 13 / 136.

**The wrong guess** was that shunning 33 nodes at once takes away the relays and heads. Seven seeds of nine showed almost nothing in the updates. The other two gave
567 and 668 over 8 s, and in the one that we looked into, the first lead was a liar. Each round it gave two more nodes a reason to ignore it, so the waves stopped
well before a quorum would turn to its successor.

The message counts showed a second cost. A shunned liar is still a running node, and once it is refused service it does what any node would: it pleads with
every voter and proposes for itself. In seed 0, each correct node received 224 pleas a second.

| Option | |
|---|---|
| Depose a lead as soon as it has slandered | Not built. A false accusation is not signed, so each voter has to be lied to before it knows |
| Shun for less long | Not built. The liar lies again in the next round |
| Serve a shunned peer's requests | Kept. It gives a liar nothing: one that wants to flood does so without being caught, and the same limits hold |
| After a false accusation, leave only the accusations unread | Kept. Checking one costs two signatures, and nothing else rests on it. `status` still names the peer |
| A proven equivocator is no relay, head or portal | Kept. The lead announces the proof, so all agree on who takes over. A twin that is a head speaks to half of its row |

The last three went in together (`f408ae8`). Over 30 s, in seeds 0 and 4, where the first lead is a liar. "After" is `2af5309`, which has other work on leads too.

| Lie | Before | After | Messages an operation, where 29 is calm |
|---|---|---|---|
| `slander` | 16 / 137, 16 / 364 | 13 / 136, 13 / 138 | 89 and 72, then 30 and 31 |
| `twins` | 23 / 139, 30 / 218 | 15 / 142, 16 / 158 | 41 and 60, then 39 and 40 |
| `flood-entries` | 14 / 138, 13 / 139 | 13 / 139, 13 / 141 | 53 and 51, then 50 and 49 |

**On real processes the gain is not shown.** Other work kept the machine busy, and runs without liars gave scan p99s from 17 to 95 ms. These are all the runs after the
change, as scan / acknowledgment p99 against their own batch's run without liars. Every history passed.

| Seconds | No liars, ms | `slander` | `twins` | `flood-entries` | `flood-asks` |
|---|---|---|---|---|---|
| 15 | 17 / 132 | **2.1** / 1.3 | 1.7 / 1.0 | **2.0** / 1.3 | 1.2 / 1.1 |
| 15 | 51 / 207 | 0.5 / 0.7, 0.4 / 0.7 | | 0.4 / 0.7, 0.9 / 0.9 | |
| 30 | 95 / 383 | 0.3 / 0.4 | 1.4 / 1.3 | 1.3 / 1.3 | |
| 30 | 55 / 227 | | **2.0** / **2.0** | 1.5 / 1.4 | 1.4 / 1.3 |
| 30 | 38 / 170 | 1.2 / 1.0 | **2.6** / 1.9 | 1.7 / 1.5 | |
| 30 | 34 / 165 | | 1.9 / 1.4 | 1.8 / 1.4 | |

Processor time is steadier. In the first batch, 100 correct nodes used 0.091 core each. Among liars a correct node used 0.087 to 0.099, and a liar 0.097 under
`slander`, 0.115 under `flood-entries` and 0.142 under `twins`. So nearly all of the machine's extra load under `twins` is the liars' own second node.

**The price.** A member whose key was cloned by mistake holds no post at the nodes that have the proof. A node that has restarted since may lack it, and may then poll that member.
