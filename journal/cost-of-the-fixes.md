# What the fixes after 0.2.0 cost

`scripts/bench/local target/release/stillframe 100`, on an otherwise idle machine with 32 AMD EPYC cores. Each build took turns with 0.2.0 (d7c570a), three runs each. Times are in milliseconds.
2f6ef07 has disk format 4, tickets, and the first fix of each bug about liars and waits. 08b9885 adds the fixes for paths, stalls, forgotten votes, crowds and readiness.
ee2b787 adds dated views, advocates, caps on seals, and the fixes for lossy lines and overload. Its fleet is ready 7.5 s later, by the length of the whole run.

| | 0.2.0 | 2f6ef07 | 0.2.0 again | 08b9885 | 0.2.0 a third time | ee2b787 |
|---|---|---|---|---|---|---|
| Scan p50 | 6.3, 5.8, 5.9 | 5.6, 5.8, 5.7 | 6.4, 6.0, 5.9 | 6.0, 6.0, 5.9 | 6.0, 6.0, 5.9 | 6.1, 6.0, 5.8 |
| Scan p99 | 21.6, 20.1, 20.2 | 19.7, 20.1, 19.0 | 21.5, 20.8, 20.5 | 21.0, 20.1, 20.2 | 21.1, 20.5, 20.5 | 20.4, 20.6, 19.7 |
| Acknowledgment p50 | 89.2, 83.6, 85.1 | 91.3, 90.5, 89.9 | 89.1, 87.5, 86.6 | 95.5, 94.4, 93.2 | 85.9, 85.2, 86.4 | 92.7, 93.9, 91.0 |
| Acknowledgment p99 | 129.1, 120.9, 121.7 | 130.2, 130.8, 126.8 | 129.0, 125.5, 124.4 | 137.7, 134.6, 132.6 | 123.6, 122.9, 123.6 | 131.7, 133.6, 129.6 |
| The median node's writes, KB/s | 296, 312, 309 | 365, 367, 369 | 295, 301, 303 | 350, 354, 357 | 307, 308, 305 | 359, 356, 365 |
| Its processor, cores | 0.210, 0.208, 0.208 | 0.202, 0.205, 0.205 | 0.206, 0.206, 0.207 | 0.204, 0.203, 0.204 | 0.212, 0.210, 0.211 | 0.209, 0.211, 0.208 |
| The load generator, cores | 0.45, 0.42, 0.43 | 0.59, 0.61, 0.60 | 0.44, 0.44, 0.44 | 0.62, 0.62, 0.62 | 0.44, 0.43, 0.45 | 0.63, 0.63, 0.62 |

bee6977 has the product code of 0.3.0. The host took processor time away in the first run of 0.2.0.

| | 0.2.0 | bee6977 |
|---|---|---|
| Scan p50 | 10.5, 6.0, 6.4 | 6.1, 6.1, 6.1 |
| Scan p99 | 32.3, 20.8, 21.2 | 21.9, 20.8, 19.9 |
| Acknowledgment p50 | 109.7, 86.6, 88.7 | 97.0, 96.5, 94.4 |
| Acknowledgment p99 | 171.1, 124.5, 126.7 | 140.7, 138.2, 134.6 |
| The median node's writes, KB/s | 250, 306, 301 | 346, 348, 354 |
| Its processor, cores | 0.201, 0.209, 0.213 | 0.207, 0.210, 0.209 |
| The load generator, cores | 0.51, 0.44, 0.47 | 0.64, 0.65, 0.64 |

No operation failed, and every history passes. The runs do not split the cost by fix. The writes most likely come from [a block for each write](bugs/write-covers-synced-bytes.md) and
[the synced receipt](bugs/lost-sector-passes-for-torn.md), and the generator's work from [tickets](bugs/late-update-undoes-newer.md). At that rate a node writes 30 GB a day. [A blackout of 600](bugs/lateness-makes-work.md) on one machine takes longer to end than it did.
