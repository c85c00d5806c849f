# What the runtime costs

> This entry was written for release 0.1.0. A node still runs on plain event loops, but [scans](datagrams.md) and [TCP](threads-and-cost.md) now have threads of their own.

## The problem

Six hundred nodes must fit on 32 cores, at about 500 small messages and 8 MB a second each way for each node. Whatever
sockets, TLS and threads take is lost to the cryptography.

## The shape

One thread owns the core and every peer socket, in a plain `mio` loop over rustls's buffers. Clients and the disk have a thread
each. The first plan was a Tokio task for each connection. It was not built: the driver has to decide the order of reads (small
messages first, floods last) and of writes (as the core lists the recipients), and a loop does that directly, with one
`epoll_wait` a turn.

## Where the time goes

49 nodes with 13 KB values, which gives each the fleet's traffic: 485 messages and 69 Mbit/s each way, at 0.17 core. `perf` at
999 Hz for 4 s, on a 32-core virtual machine that was also doing other work.

| Share of samples | |
|---|---|
| 52% | BLS and Ed25519 |
| 6% | BLAKE3 |
| 17% | The kernel, for the driver: sending, receiving, waiting. About half of that is switching and waking threads |
| 3.4% | TLS |
| 2.7%, 2.6% | The allocator, and copying, for the core as well |
| 1.3% | The driver and transport themselves |
| 4% | The disk thread |
| 3% | The client thread |

The expectation was that rustls's copies would matter at 8 MB a second. They do not. What the runtime costs is mostly a
wake-up for each message, so the way to cut it is to send fewer messages. The disk thread's share was cut: see
[store.md](store.md).

## Allocators and link-time optimisation

100 nodes at the full rates, two runs each in turn. The machine's load moved the rate of rounds, so times are given as a
multiple of the samples spent in BLS, which is the same code in each.

| Build | Allocator's time | All time | Median node's memory, MiB |
|---|---|---|---|
| mimalloc | 0.073, 0.084 | 2.50, 2.77 | 29, 31 |
| mimalloc with `MIMALLOC_ALLOW_THP=0` | 0.097, 0.114 | 2.45, 2.67 | 18, 17 |
| glibc's allocator | 0.113, 0.092 | 2.81, 2.44 | 15, 15 |
| mimalloc, fat LTO, one codegen unit | 0.095, 0.088 | 3.15, 2.93 | 30, 30 |

The totals cannot tell the allocators apart. mimalloc stays for the lowest time of its own, about 1% of a node's, since
processor time is scarcer than 14 MiB. Its [huge pages](huge-pages.md) were later turned off. LTO showed no gain and makes the build slower, so it was left off, [wrongly](threads-and-cost.md#doing-less).

## Healing a partition

TCP doubles its wait after each loss, so a connection can stay silent long after a partition ends. Connections are therefore
given up after 4 s without an acknowledgment, and dials after 2.2 s. With four nodes in network namespaces, split two and two
for 2, 3.3, 7, 14 and 27 s, every node had an update acknowledged 1.5, 0.2, 0.5, 1.0 and 0.9 s after the heal (one run each).
