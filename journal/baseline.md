# The baseline

Commit `626b3a0` is the plain design: every node checks every owner's signature, writes every value,
and scans through the lead. Later versions are measured against it.

**Method.** An otherwise idle 32-core AMD EPYC virtual machine, default settings, 2 KB random values, a 5 s warm-up and a
5 s deadline for each operation. The load ran on the same machine. Each column is one run, and no run is left out.

```sh
scripts/bench/local target/release/stillframe 100 --duration 60
scripts/bench/local target/release/stillframe 600 --duration 15 --update-rate 2 --scan-rate 1
```

| Nodes | 100 | 100 | 600 | 600 | 600 | 600 |
|---|---|---|---|---|---|---|
| Updates / scans a second at each | 20 / 5 | 20 / 5 | 20 / 5 | 2 / 1 | 0.5 / 0.5 | 0.1 / 0.2 |
| Seconds | 60 | 60 | 15 | 15 | 15 | 15 |
| Scan p50 / p99, ms | 41 / 592 | 38 / 710 | 6,800 / ∞ | 542 / 978 | 605 / 3,086 | 179 / 382 |
| Worst site's scan p99, ms | 722 | 808 | ∞ | 1,330 | 3,817 | 501 |
| Acknowledgment p50 / p99, ms | 140 / 804 | 130 / 951 | ∞ / ∞ | 1,657 / 2,881 | 2,396 / ∞ | 565 / 963 |
| Failed scans / updates | none | none | 44% / 89% | none | none / 2% | none |
| Peer messages an operation | 35 | 36 | 43 | 58 | 230 | 608 |
| CPU, cores, median / busiest | 0.20 / 0.33 | 0.21 / 0.32 | 0.04 / 0.08 | 0.04 / 0.22 | 0.04 / 0.11 | 0.04 / 0.31 |
| Sent, Mbit/s, median / busiest | 19 / 48 | 21 / 55 | 4 / 52 | 10 / 264 | 6 / 63 | 1 / 98 |
| Disk writes, KB/s, median | 2,367 | 2,514 | 297 | 1,208 | 623 | 188 |
| Memory, MiB, busiest | 33 | 33 | 65 | 66 | 95 | 43 |
| History | passes | passes | fails P5 | passes | fails P5 | passes |

No run broke any promise but P5, and that only by missing the deadline.

**100 nodes hold the full rates, and no scan starves.** The p99 is set by four stalls in each run, 13 to 16 s apart and 0.6 to 0.9 s
long, in which nothing finished anywhere. That gap is the time in which a node writes 32 MiB, after which it rewrites its store. All
nodes write at one rate, so they probably all do that at once, on one disk. This is read from the timing, and was not tested.

**600 nodes do not hold the full rates.** The most that they held was 2 updates and 1 scan a second, and not dependably: a run at a lower
rate missed deadlines. The nodes took 23 to 26 of the 32 cores (600 times the median) at every rate, even the lowest, so the cost is in the
rounds and not in the operations. That is also why messages an operation rise as the rate falls.

**From a fresh clone,** `cargo run --release -- up --demo` showed live scans and `scripts/test` passed its 164 tests. With 1, 4, 7 and
100 nodes, a value put with `curl` at the first node was in a scan at the last.
