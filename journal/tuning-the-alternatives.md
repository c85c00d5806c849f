# Tuning the alternatives

A comparison with a badly set up peer proves nothing, so each peer's settings were searched first. The first two sections are single runs of 5 to
8 s on an idle 32-core virtual machine. Runs of one setting can differ severalfold near the machine's limit, so only large gaps count.

## etcd on one machine

Scan p99 in ms:

| `GOMAXPROCS` | `GOGC` | 100 sites | 400 | 500 |
|---|---|---|---|---|
| 32 | 100 (both defaults) | | 46 | 464 |
| 32 | 800 | 26 | 390 | |
| 6 | 800 | 15 | 40 | 590 |
| 6 | 100 | | | 173 |
| 8 | 200 | | | 128 |
| 5 | 200 | | | 68 |
| 10 | off, with a 4 GiB limit | | | 4,043 |

The first guess was that range reads are bound by garbage collection, and that a much larger heap would help. It made the tail
worse. Fewer threads helped. 5 and 200 were kept.

## Simplex on one machine

| Voters | Setting | Scan p50 / p99, ms | Median cores |
|---|---|---|---|
| 16 | Two threads, no pacing | 25 / 35 | 0.45 |
| 16 | One thread | 25 / 59 | 0.39 |
| 16 | Four threads | 25 / 34 | 0.49 |
| 16 | A block every 20 ms | 25 / 46 | 0.30 |
| 16 | 4 optimistic views, a block every 5 ms | 46 / 95 | 0.54 |
| 16 | Blocks not written to disk | 26 / 38 | 0.45 |
| 100 | One thread | 249 / 373 | 0.20 |
| 100 | Four threads | 295 / 443 | 0.23 |
| 100 | A block every 100 ms | 251 / 413 | 0.23 |
| 100 | 2 optimistic views, a block every 80 ms | 640 / 948 | 0.22 |
| 100 | Blocks not written to disk | 245 / 428 | 0.25 |

Saving the blocks, which is our code and not the library's, costs nothing visible. Optimistic views were expected to win and
lost. Pacing trades waits for CPU, so the docs give both ends.

Two early failures were the driver's and not simplex's. Validators that started together dialled each other inside the mesh's
one-second cooldown, and a site with no link to the leader failed every operation. That spoilt the waits, though not the stall, of one of
the three kill runs at 16 voters. And with large preallocated mailboxes, a hundred validators were still starting when the load
began. The driver now refuses to run until its mesh is whole.

## In four regions

Single runs of 10 s on the machines of [the peers' runs in four regions](beside-etcd-and-simplex.md#earlier-runs-of-the-peers-in-four-regions). They overturned two of one machine's findings.
There etcd's scans took less than half as long as Stillframe's, and here twice as long: its median of 66 ms is over three round trips between
regions. And simplex's updates at 100 voters had been nearly three times as slow as Stillframe's. That was the crowded machine, and here they are faster.

**Simplex's leader** would send 3.2 Gbit/s at 100 voters if it sent every update to every validator. Spreading is our code, so a loss there would
have been ours. Blocks now carry only each site's newest value, and can go through relays.

| Voters | Setting | Update p50 / p99, ms | Median cores |
|---|---|---|---|
| 100 | The leader sends to all (7 validators missing) | 187 / 294 | 0.23 |
| 100 | 12 relays (2 missing) | 139 / 205 | 0.31 |
| 100 | 12 relays, 2 optimistic views, a block every 50 ms (7 missing) | 183 / 696 | 0.38 |
| 16 | No pacing | 73 / 96 | 0.20 |
| 16 | A block every 35 ms, one thread | 73 / 96 | 0.17 |
| 16 | 4 optimistic views, a block every 10 ms | 79 / 1,901 | 0.35 |

We expected optimistic views to pay once there were round trips to hide, and they lost again: two of the 16 validators fell over a second behind.
Relays that took turns by view left a group without blocks whenever the turn fell to a dead validator, so the leader picks among those it can reach.

The missing validators were our fault. To make the mesh form on loopback we had cut its cooldown to 5 ms. Over a 20 ms round trip, some pairs then
kept dialling each other at once and both refusing, and a validator with a link missing leaves the run. Having only one of each pair dial, by giving
the other an address that cannot be dialled, linked nobody. With a cooldown of 250 ms every later mesh was whole. No run with a missing validator is in the docs.

**etcd's clients** must send a request again when the leader dies, and too short a wait swamps the members. We first used 100 ms, which is about the scans' p99.

| Election timeout | Stall with a retry after 100 ms | After 400 ms, three runs |
|---|---|---|
| 200 ms | It had not recovered 5 s later | 322 to 346 |
| 100 ms | 564 | 170 to 182 |

The docs give the runs at 400 ms. Not tried here: 450 sites, other Go settings, and a fifth machine for the fifth member, which could not be had.
