# Figures of 0.4.0

These were the manual's figures for 0.4.0. [The method](../docs/performance.md#method) is unchanged. "The fleet" is the even one, with random values unless stated.
Pairs are scan / acknowledgment p99, in ms. A figure is from one run of 0.4.0, unless several are given or a draft is named.

![Scan and acknowledgment p99 against the number of voters](waits-of-0.4.svg)

## The fleet

| Three runs of 10 s each, in turn | 0.4.0 | 0.3.0 |
|---|---|---|
| Scan p50 | 40, 41, 39 | 46, 44, 44 |
| Scan p99 | 68, 91, 62 | 112, 82, 84 |
| Acknowledgment p50 | 262, 287, 244 | 363, 329, 328 |
| Acknowledgment p99 | 374, 438, 354 | 553, 463, 484 |
| Update, then scan, p99 | 371, 474, 355 | 549, 469, 485 |
| Age of a scan's oldest slot, p99 | 912, 1,465, 710 | 1,677, 782, 730 |
| The median node's cores | 0.117, 0.116, 0.116 | 0.120, 0.121, 0.120 |
| Its disk writes, KB/s | 340, 315, 348 | 280, 294, 300 |
| The busiest node's Mbit/s | 80, 88, 101 | 99, 135, 132 |
| The largest node's MiB | 57, 58, 55 | 67, 61, 60 |

The aim was about half of the earlier p99s, and it is missed. On [busier machines](fleet-runs-of-0.4.md#seventh-set-of-machines), a draft gained nothing.
On another set, e0be7b1 had 68 / 371 with plain CBOR scans.

| On the first table's machines | 0.4.0 | 0.3.0 | Also |
|---|---|---|---|
| Telemetry | 87 / 457 | 97 / 598 | The busiest site sends 14 Mbit/s. **31 calls failed** in the warm-up |
| 199 mixed liars, three seeds | 140 / 985, 112 / 1,042, 135 / 1,046 | | The longest acknowledgment takes 1,972 |
| 199 liars that all tell the lie `corrupt` | 500 / 904 | | The longest takes 2,585 |
| 199 nodes run a tenth of the time | 136 / 909 | | |
| 199 nodes are killed | 172 / 1,041 | | |
| The same, and six more run a quarter of the time | 1,088 / 3,349 | 779 / 3,002 | On busier machines, [**0.4% of updates failed**](bugs/bare-quorum-with-starved-voters.md) |
| From the restart after a blackout to the first update | 3,440 | 4,310 | No call failed that began over a second after the restart |

## Larger and mixed fleets

These have telemetry.

| Case | p99s | Failed |
|---|---|---|
| 2,000 voters on 1,000 cores | 4,944 / 2,204 | **1% of scans and 0.5% of updates,** at 14 of 250 machines, mostly in the load's first 8 s |
| 600 voters beside 9,400 light sites and 4 observers | 69 / 640 | None |
| Those light sites | 207 / 940 | None |
| Those observers' 57 scans of all slots | 770 | None |

Every 5 s, each light site writes 256 bytes and scans 20 adjacent slots. With e0be7b1, **804 calls at eight voters failed** in one such run of two.

## One machine

| 100 nodes, three runs each, in turn | 0.4.0 | 0.3.0 |
|---|---|---|
| Even traffic | 12–17 / 130–162 | 21–25 / 137–176 |
| Cores a node | 0.175 | 0.205 |
| A tenth send 100 updates a second, and the rest 5. At the rest, on a busier host | 30–42 / 208–281 | 27–67 / 245–420 |
| That tenth's values have 64 KiB. At the rest | 12–26 / 124–180 | 18–19 / 136–167 |
| Acknowledgments at that tenth | **965–1,080** | 816–974 |
| 16 quiet nodes, by `scripts/bench/lone`: median | 9.2–9.3 | 31.5–31.6 |

| 600 nodes of a draft, by `scripts/bench/crowded` | Three runs, in seconds |
|---|---|
| 2 updates and 1 scan a second | **4.8% fail,** 0.73 / 3.6, 0.53 / 2.8 |
| The full rates, with a timeout of 30 s | **1.4% fail,** 15 / 12, 14 / 12 |
| The first load again | 0.62 / 2.1, 0.57 / 2.7, 0.62 / 2.1 |
| All are ready after a blackout | 37, 37, 38. On another machine, 0.3.0 took 79 |
