# Tuning the alternatives

A comparison with a badly set up peer proves nothing, so each peer's settings were searched first. These are single runs of 5 to
8 s on an idle 32-core virtual machine. Runs of one setting can differ severalfold near the machine's limit, so only large gaps count.

## etcd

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

## Simplex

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
lost. Pacing trades waits for CPU, so the docs give both ends at 16 voters.

Two early failures were the driver's and not simplex's. Validators that started together dialled each other inside the mesh's
one-second cooldown, and a site with no link to the leader failed every operation. That spoilt the waits, though not the stall, of one of
the three kill runs at 16 voters. And with large preallocated mailboxes, a hundred validators were still starting when the load
began. The driver now refuses to run until its mesh is whole. The published figures for paced blocks, for simplex's stalls and for its 400 ms timeout predate
these fixes and the cap on a block's size.
