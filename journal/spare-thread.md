# Pairings on a spare thread

> This entry was written for release 0.1.0. It has been replaced by [threads-and-cost](threads-and-cost.md).

**The problem.** At 100 nodes on one machine, scan p99 was 30 ms against a goal of 25. We first measured what could be gained. With the
pairings skipped (an unsafe build, never committed) it was 17 ms, and with no updates at all 14. So a scan mostly waited behind pairings: at one of
the six nodes on its way, or for a processor that another node's pairing held. Even the load generator was 8 ms late at p99.

**Options.**

| Option | Verdict |
|---|---|
| Fewer pairings, by merging claims into vouchers | A seal would have to carry the signatures of owners who did not vouch, which changes the disk format. Saves one pairing in three. Not built |
| curve25519-dalek's AVX-512 back end in place of claims | Tried. 100 signatures still cost more than a pairing: scan p99 35 ms against 30 |
| Polls on a thread and connections of their own | Isolates most, but splits the core in two. Not built |
| Pairings and coding as chores for a thread of low priority | Built in `b8512c5` |

The core stays a pure state machine. A chore is a closure and a cell for its result, and the node does it itself if it is late. So a driver may
drop chores, and the simulator does so in half of all seeds.

**Measured** at 100 nodes, full rates, one 8 s run each. The host was short of processor in some runs, so the last column gives the best second too.

| The thread | Late after | Scan p99, ms | Best second |
|---|---|---|---|
| None | | 32 | 24 |
| Ordinary priority | 15 ms | 36 | 22 |
| `SCHED_IDLE` | 15 ms | 28 | 20 |
| `SCHED_IDLE` | 300 ms | 18.5 | 16 |
| Nice 19 | 15 ms | 22 | 16 |
| Nice 19 | 300 ms | 18.5 | 17 |

On 145 machines with 600 nodes it gave 118 ms against 142, one run each. Acknowledgments there did not change.

**Wrong guesses.**

- That a nice thread would keep its processor to the end of its slice, so that only `SCHED_IDLE` would do. Nice 19 was as good, and needs no new library.
- That a chore could wait as long as it liked. With a limit of 300 ms, 600 nodes on one machine failed most of their updates. A node judges overload
  by how late its own timers fire (`overload.md`), and the spare thread hid that. So after a chore has been 30 ms late, the node does its own for 2 s.
- That every certificate could wait. When waves run back to back, owners cannot sign until they have checked it, and the slowest tenth took 26 ms.
  A node now checks it at once if a scan or the next wave is waiting.

The same commit stopped a head from waiting a second gap behind a lone portal, which took 2 ms off the median.

**A cost that is still there.** Acknowledgment p99 at 100 nodes rose from 145 to 172 ms. We first blamed the rules that cut a wave early, and were wrong. One 8 s run
each at `03af306`, on a quiet machine:

| Variant | Scan p99 | Acknowledgment p99 |
|---|---|---|
| As it is | 18.2 | 171 |
| No member counts as slow / no early cut | 18.3 / 17.7 | 170 / 171 |
| No spare thread | 27.9 | 141 |
| Certificates are always checked at once, and only seals, claims and coding are chores | 19.4 | 147 |

The last row is the better design, and less code: `is_ready_to_learn` and `is_ready_for` go. It went in with `fdf09a3`. Taking turns with `fbbf74b`, scan / acknowledgment
p99 were 19.8 / 145 and 17.8 / 137, against 18.9 / 163 and 19.8 / 148.
