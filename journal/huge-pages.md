# Why resident memory kept rising

**The problem.** In an hour at 600 nodes, the median node grew from 52.8 to 57.8 MiB and had not stopped.

**The wrong guess** was live heap: queues that keep their peak capacity, or connections that pile up. But single nodes did not
drift. They stood still and then jumped by 2 MiB, and 35 of a node's 45 MiB were in `AnonHugePages`. mimalloc asks for huge pages,
and gives back only whole ones, so each burst that touches a new one stays resident.

**The test.** One cluster of 24 ran for an hour on four cores, with 8 KB values at 10 updates and 2 scans a second. Its nodes differed
only in the allocator's settings. From minute 12, three other nodes were killed and two paused every 20 s. Mean resident MiB:

| Minutes | 1 to 3 | 4 to 8 | 10 to 14 | 20 to 24 | 30 to 34 | 40 to 44 | 50 to 54 | 56 to 60 |
|---|---|---|---|---|---|---|---|---|
| As it was, 8 nodes | 45.5 | 47.3 | 50.1 | 48.5 | 49.4 | 49.8 | 50.2 | 49.9 |
| `MIMALLOC_PURGE_DELAY=0`, 4 nodes | 41.6 | 41.4 | 44.2 | 41.8 | 46.4 | 47.3 | 48.2 | 48.2 |
| `MIMALLOC_ALLOW_THP=0`, 4 nodes | 26.9 | 27.1 | 28.0 | 26.5 | 27.1 | 26.9 | 27.7 | 26.9 |

Without huge pages the same code holds level, so nothing on the heap grows here. Purging at once does not help.

**Chosen:** mimalloc's `no_thp`. It had been left off to save about 1% of a node's processor ([runtime](runtime.md)). In the first 50
minutes those four nodes used 310 to 355 s, and the eight with huge pages 309 to 331 s. A start with a roster of 600 takes 26 MiB where it took 36,
and 90 to 106 ms of processor where it took 96 to 188. The load generator keeps huge pages, for its answers of 1.2 MB.

This cluster had no liars and 24 members, so it cannot show growth that only they or a large roster cause.
