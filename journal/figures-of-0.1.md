# Figures of release 0.1.0 and its forerunners

**None of these is of today's code.** They are of the core that had a lead, heads and portals, which [no-lead](no-lead.md) replaced. The commands are
as they were then, and so are the targets. Today's figures are in [docs/performance.md](../docs/performance.md).

Each site sends 20 updates of 2,048 random bytes and 5 scans a second, with default settings, TLS and fsync. Times are in milliseconds.

## Targets

[The fleet](#the-fleet) has the figures for all but the last two.

| Target | Verdict | Note |
|---|---|---|
| Fleet: scan p99 ≤ 100 | **Missed** | Earlier builds were on the line on other machines, and met it on the fastest |
| Fleet: acknowledgment p99 ≤ 300, update-then-scan ≤ 350, oldest slot ≤ 500 | **Missed**, all three | An update can wait for two waves. The fastest machines met all three, once |
| Fleet: longest wait ≤ 500 when a machine dies or hangs | Scans **met**, and within 250 in three cases of four. Updates **missed** | The longest update misses it with no fault too |
| Fleet: within 2x of the first two targets with 199 dead or lying | **Met** for the dead, **missed** for liars | Among liars, updates passed their deadline in one run of three |
| Fleet: serving within 5 s of a quorum | **Met** in four cases of five | **Missed** by up to 0.7 s, at the last sites after a one-way cut |
| Busiest link ≤ 75 Mbit/s, or 10 with telemetry | Random: **met**. Telemetry: **missed** | The median node is within both |
| CPU ≤ 0.1 core, busiest 0.25; memory ≤ 128 MiB, flat for an hour | Median CPU **missed** by a fifth. The busiest and memory **met** | [The hour](#an-hour-at-600-nodes) ran on one machine, at lower rates |
| Disk writes ≤ 300 KB/s; use ≤ 100 MB, flat for an hour | **Met** | Fleets of 16 and 50 write more than this |
| ≤ 20 messages an operation at 600, within 2x from 100 to 2,000 | **Met** | Measured at 600 and 1,000, and simulated from 100 to 2,000, at the full rates |
| Cellular links: scan p99 ≤ 400, acknowledgment ≤ 750. A quarter on them slow the rest by at most 25% | Scans and the quarter **met**. Acknowledgments **missed** | At 600 nodes, with packets that are larger than a real link's |
| 1,000 and 2,000 nodes: scan p99 ≤ 150 and 250 | **Met** at 1,000, **missed** at 2,000 | Run with 1.4 and 2.9 nodes a core. At 2,000 some operations passed their deadline |
| One machine, 100 nodes: scan p99 ≤ 25, acknowledgment ≤ 100 | Scans **met**. Acknowledgments **missed** | Both hold at 50 nodes |
| One machine, 600 nodes: all finish, scan p99 ≤ 250, acknowledgment ≤ 1,000 | **Missed**, all three | All three hold at 300 nodes |

## The fleet

### Method

150 two-core virtual machines run four nodes each, and their load. The regions are 20 ms apart. Each site sends 20 updates of 2,048 random
bytes and 5 scans a second, with default settings, TLS and fsync. The commands are in [benchmarking.md](../docs/dev/benchmarking.md#a-fleet). Times are in
milliseconds.

- **The machines matter as much as the build.** They share hosts with other tenants, and their traffic passes through tunnels that use their
  cores, in packets of up to 60,000 bytes. Nearly the same code has had a scan / acknowledgment p99 of 63 / 287 on one set of machines, and 172 / 477 on
  another. So compare only runs on one set.
- There are three sets here. **C** ran `da21f7c`, which is before the release's rules for the succession and memory of [stalls](stalls.md). The other cases are from **A**, which ran `1047f1b`, and **B**, which ran `337373f`.
- Runs are short: a warm-up of 5 s, then 15 s unless stated.
- Every history was checked, with clocks set to within 6 ms on set C and 10 ms on the others. All pass, except where a row says that operations failed. None held a wrong answer.

### With no faults

| | C, two runs | C, [the plain design](baseline.md) `626b3a0`, 10 s | B, telemetry |
|---|---|---|---|
| Scan p50 | 77, 75 | 408 | 59 |
| **Scan p99** | **133, 157** | 1,434 | 116 |
| Scan p99 at the worst site | 328, 598 | 2,221 | 322 |
| Acknowledgment p50 | 342, 339 | 1,123 | 301 |
| Acknowledgment p99 | 532, 562 | 2,270 | 425 |
| Update-then-scan p99 | 518, 572 | 2,242 | 434 |
| Age of the oldest slot, p99 | 776, 909 | 2,584 | 626 |
| Messages an operation | 17, 16 | 10 | 16 |
| Mbit/s sent, median node | 51, 52 | 16 | 7.1 |
| Mbit/s sent, busiest | 70, 68 | 706 | 16 |
| Cores, median / busiest | 0.12 / 0.20 | 0.09 / 0.24 | 0.14 / 0.25 |
| Disk writes in KB/s, median | 156, 158 | 1,713 | 178 |
| Most memory, MiB | 55 | 119 | 55 |

**Earlier builds were faster on other machines.** With random values, the scan / acknowledgment p99 was 100 to 103 / 387 to 428 for `f55b490` on set A, and 119 / 452 on set B.
Neither build ran on set C, so the difference may be the machines or a regression. The plain design did better on C than on B, where it had 2,452 / 4,041 and operations failed.

A site scans only 75 times in a run, so its p99 is its longest wait. Waves come less often on slow
machines, which lowers the bytes: where the median acknowledgment took 201, the busiest node sent 76 Mbit/s, and the median one wrote 219 KB/s.

### When a machine fails

The longest wait at any other node in the 3 s after the fault. No operation at those nodes failed. One run a row. A killed process closes its
connections, and a hung one does not.

| All nodes on the machine of | Set | Longest scan | Longest update |
|---|---|---|---|
| The lead hang, in a run of 10 s | C | 268 | 1,106 |
| The lead are killed | A | 166 | 561 |
| A head are killed | A | 175 | 590 |
| A head hang | A | 178 | 613 |

With no fault, a run's longest update is 867 to 1,106 on set C and about 600 on A. Its longest scan on C is 328 to 598. [longest-update.md](longest-update.md) has the causes.

### With a third of the nodes faulty

Figures are for the 401 correct nodes, on set C. The [mixed liars](../docs/dev/faults.md#the-lies) ran for 25 s from their first lie, and a seed picks which nodes lie and how. The first
three leads are liars. One run a row.

| | Scan p50 / p99 | Acknowledgment p50 / p99 | Both p99s in the last 10 s | Longest update |
|---|---|---|---|---|
| 199 dead | 80 / 132 | 328 / 561 | | 839 |
| 199 liars, seed 0 | 98 / 402 | 962 / 1,941 | 320 / 1,983 | 3,171 |
| Seed 1 | 90 / 747 | 765 / 3,993 | 185 / 1,053 | **122 failed** |
| Seed 2 | 101 / 607 | 692 / 2,819 | 195 / 1,018 | 4,345 |

**With seed 1, 122 of 303,218 operations missed the 5 s deadline, so that history fails P5.** All were updates, sent within 2 s of the first lie, and no update finished anywhere for 4.1 s.
The history breaks no other promise.

With seeds 1 and 2, updates wait longest in the first seconds, while lying leads, heads and portals are being found. [neglect.md](neglect.md) has the causes.
With seed 0 they were still slow when the run ended, and the cause is not known. Among liars the busiest correct node sent 72 to 118 Mbit/s, and the most memory was 79 MiB.

### Partitions and blackouts

Times count from when the healing had reached every machine, which took 1 to 1.5 s, or from when the nodes were started. The region is not the lead's. One run a row, on set A unless marked.

| Fault | Every site served | Meanwhile |
|---|---|---|
| A region is cut off for 10 s | 3.6 s | In these three rows no operation failed in the other regions. Their longest scan was 343, and their longest update 1,260 |
| It cannot be heard for 10 s | **5.7 s**, or **5.4 s** on set B | 99% of all operations were back to under a second within 3 s |
| It is cut off every other 5 s, three times | 1.6 to 2.3 s | |
| An even split for 60 s | 2.4 s, and the first scans in 0.4 s | Nothing finished |
| Every node is killed under load, and 20 disks come back empty | 2.9 s, and the first scans in 1.6 s | No update was lost. [audit/](../audit/README.md) cuts the power itself |

### Slow links

Telemetry. A slow machine's four nodes share 80 Mbit/s. Packets are not cut to 1,500 bytes, so a real cellular link would lose more of them. No operation failed.

| Case | Scan p50 / p99 | Acknowledgment p50 / p99 |
|---|---|---|
| All sites 70 to 90 ms apart, with 0.5% loss each way, on set A | 293 / 383 | 1,427 / 2,533 |
| The first lead's region, a quarter of all, adds 60 ms and 1% loss to what it sends: the rest, on set B | 77 / 134 | 361 / 517 |
| The same: the slow sites | 300 / 768 | 930 / 1,885 |

A slow region adds 16% to the others' scan p99, and 22% to their acknowledgments'. With every site slow, real acknowledgments take twice as long as [simulated ones](far-waves.md).

### Larger fleets

Set B, and 100 more machines with four cores. One run a row.

| Nodes | Nodes a core | Scan p50 / p99 | Acknowledgment p50 / p99 | Messages an operation | Busiest link, Mbit/s | Most memory, MiB |
|---|---|---|---|---|---|---|
| 1,000 | 1.4 | 68 / 123 | 324 / 461 | 10 | 97 | 79 |
| 2,000, at 2 updates and 1 scan a second | 2.9 | 194 / 1,120 | 1,114 / 2,746 | 106 | 113 | 120 |

**At 2,000 nodes, 114 of 120,763 operations missed the 5 s deadline, so that history fails P5.** An earlier build, on other machines, had a scan p99 of 664 and 8 such failures.

## On one machine

An otherwise idle virtual machine with 32 AMD EPYC cores runs every node and the load, on loopback and one disk. Figures are of
commit `0c3d0ce` unless another is named. The machine shares its host with other tenants. **† marks a starved run:** in the batch of
up to two minutes that held it, the machine's cores waited for the host's for more than 20 s in all.

```sh
cargo build --release --workspace
scripts/bench/local target/release/stillframe 200 --warmup 4 --duration 6
```

Pairs are p50 / p99 for waits, and the median / busiest node for costs. Each row is one short run.

| Nodes | Scan | Worst site's p99 | Acknowledgment | Oldest slot, p99 | Messages an operation | Sent, Mbit/s | CPU, cores | Disk writes, KB/s | Most memory, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 3.2 / 11 | 14 | 42 / 65 | 124 | 27 | 5.4 / 7.6 | 0.19 / 0.22 | 728 / 732 | 25 |
| 50 | 5.6 / 14 | 17 | 62 / 92 | 168 | 35 | 17 / 22 | 0.20 / 0.30 | 324 / 327 | 27 |
| 100 | 7.9 / 20 | 25 | 100 / 148 | 250 | 29 | 18 / 23 | 0.15 / 0.27 | 171 / 174 | 29 |
| 200 | 37 / 86 | 109 | 216 / 309 | 440 | 20 | 26 / 34 | 0.11 / 0.18 | 160 / 161 | 36 |
| 300 | 71 / 167 | 243 | 413 / 670 | 864 | 15 | 20 / 33 | 0.08 / 0.15 | 83 / 85 | 37 |
| 600, first run | failed | failed | 6,379 / failed | failed | 13 | 8.9 / 19 | 0.04 / 0.10 | 33 / 310 | 54 |
| 600, second | 1,414 / 3,581 | failed | 2,553 / 4,766 | 5,868 | 5.8 | 11 / 16 | 0.04 / 0.10 | 33 / 253 | 48 |
| 600, third † | 5,905 / failed | failed | failed | failed | 12 | 4.3 / 13 | 0.03 / 0.08 | 18 / 239 | 54 |
| 600, fourth | 664 / 2,116 | 2,607 | 1,649 / 3,188 | 3,533 | 6.2 | 12 / 19 | 0.04 / 0.09 | 38 / 44 | 48 |
| 600, fifth | 932 / 2,757 | failed | 2,193 / 3,915 | 5,092 | 6.4 | 11 / 19 | 0.04 / 0.10 | 34 / 40 | 51 |
| 600, sixth | 833 / 1,927 | 2,711 | 1,926 / 3,313 | 4,231 | 5.8 | 12 / 19 | 0.04 / 0.10 | 36 / 276 | 48 |

**Four of the six 600-node histories fail P5.** Of about 150,000 operations, 42% failed in the first, 8 in the second, 51% in the third and 131 in the fifth.
They broke no other promise. Every other history in the table passes.

![Waits, messages, link use and CPU against the number of nodes, on one machine](scaling-of-0.1.svg)

The plot is of commit `03af306`, whose curves have the same shape. **From 200 nodes the machine is full.** Waves of values then come less often and each carries
only a slot's newest value, so bytes, messages and CPU fall as the waits rise. Don't size a site from those rows.

### Against earlier versions

100 nodes, with `--duration 20`. The versions took turns, and each cell gives the three runs in order. Every history passes.

| | Scan p50 | Scan p99 | Acknowledgment p99 | Oldest slot, p99 | CPU, median node | Sent, Mbit/s, busiest node | Disk writes, KB/s | Most memory, MiB |
|---|---|---|---|---|---|---|---|---|
| [The plain design](baseline.md), `626b3a0` | 36, 35, 36 | 623, 591, 685 | 820, 783, 862 | 890, 838, 909 | 0.21, 0.21, 0.22 | 67, 68, 68 | 2,687, 2,821, 2,824 | 33, 31, 31 |
| `aba776d` | 7.8, 7.5, 7.7 | 20.1, 19.7, 20.5 | 148, 141, 144 | 253, 246, 251 | 0.14, 0.13, 0.14 | 22, 23, 23 | 171, 175, 173 | 29, 29, 29 |

The worst site's scan p99 was 26, 24 and 25, or 738 to 797 with the plain design, whose p99 comes from stalls. In a run of 2 s, too short to meet one, its scan p99 was 73.

Short of processor, waits are those of release `03670c7`. It took turns with `5b9aa12` plus [the release's memory of stalls](stalls.md), with
`--warmup 4`, for 12 s at 300 nodes and 15 s at 600.

| Nodes | Version | Scan p99 | Acknowledgment p99 | Messages an operation |
|---|---|---|---|---|
| 300 | `03670c7` | 148, 148, 150, 149 | 544, 538, 532, 527 | 15 |
| | Later | 154, 149, 156, 150† | 541, 542, 619, 593† | 15 |
| 600 | `03670c7` | 959, 1,282, 1,348, 1,213 | 2,045, 2,293, 2,589, 2,575 | 5.7 to 5.9 |
| | Later | 1,249, 1,145, 1,151, 2,308† | 2,469, 2,225, 2,516, 3,693† | 5.3 to 5.8 |

The starved 600-node history failed, and its reason was not kept. Of eight further runs at 600 nodes, three broke P5 and nothing else. In the
machine's first 28% of operations failed, and in two others 9 and 135 did, all in the warm-up.

### Uneven traffic

100 nodes, `--warmup 3 --duration 5`. A cell with two figures gives two runs. Every history passes.

| Load | Flags | Scan p50 | Scan p99 | Acknowledgment p99 |
|---|---|---|---|---|
| Plain | | 7.7 | 20 | 146 |
| Even, with the bytes of the next row | `--size 8400` | 12 | 39 | 191 |
| One slot in ten of 64 KiB: the other sites | `--hot 0.1` | 8.2, 8.2 | 22, 20 | 155, 157 |
| The same: the hot sites | | 8.5, 8.5 | 21, 20 | 711, 721 |
| All scan at one instant | `--scan-together` | 16 | 27 | 146 |
| Whole views, as JSON | `--scans json` | 7.9 | 21 | 144 |

### Cellular links

100 nodes with telemetry at `03af306`, over real TCP between network namespaces in four regions 20 ms apart. A cellular link has an 80 ms round trip,
0.5% loss and 20 Mbit/s, and those cases use 1,500-byte packets. Each row is one run of 15 s, and every history passes. The commands need root.

```sh
scripts/bench/regions target/release 100 calm -- --values telemetry
scripts/bench/regions target/release 100 cellular
scripts/bench/regions target/release 100 some-cellular
```

| Sites on cellular links | Scan p50 / p99 | Acknowledgment p50 / p99 | Sent, Mbit/s, median / busiest |
|---|---|---|---|
| None | 30 / 53 | 204 / 274 | 1.7 / 6.0 |
| All | 291 / 356 | 1,042 / 1,574 | 0.7 / 2.1 |
| A quarter: the other sites | 33 / 66 | 253 / 341 | 2.0 / 5.9 |
| The same: the cellular sites | 112 / 188 | 427 / 651 | |

With every site on such a link, scans are within their target and acknowledgments miss it. A slow quarter adds 26% to the others' scan p99 and 24% to
their acknowledgments', against a target of 25%. A second run of each, badly starved, gave scan / acknowledgment p99s of 72 / 382, 344 / 1,761,
150 / 716 and 241 / 1,004, in the table's order.

### When the lead fails

100 nodes, two runs each of `stillframe-chaos FAULT`. Every history passes.

| Fault | Longest scan | Longest acknowledgment |
|---|---|---|
| `kill-lead` | 135†, 33 | 386†, 240 |
| `pause-lead` | 92†, 44 | 424†, 235 |

## An hour at 600 nodes

The largest node stayed under 55 MiB of memory and 9 MB of disk. Commit `ef4ecca`, on 16 cores of a machine that other work kept overloaded.

**These are not the defaults.** So that 600 nodes fit, the rates are a tenth of the full ones, and waves and polls are further apart. Logs are rewritten
after 2 MiB instead of 8, so that each node reclaims its log many times. With the default, disk use peaks higher.

```sh
taskset -c 0-15 scripts/bench/local target/release/stillframe 600 --update-rate 2 --scan-rate 0.5 --warmup 10 --duration 3600 \
    --set tuning.wave_gap_min_ms=400 --set tuning.poll_gap_ms=50 --set tuning.checkpoint_after_bytes=2097152
```

Every node's resident memory and `data/` were read once a minute.

| Minute | 1 | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| Memory, MiB, median | 39.1 | 39.9 | 39.7 | 40.2 | 40.1 | 40.2 | 40.3 | 40.2 |
| Memory, MiB, most | 51.0 | 51.0 | 52.1 | 51.3 | 50.3 | 53.0 | 53.4 | 54.1 |
| Disk, MB, median | 1.6 | 4.6 | 3.0 | 3.0 | 3.0 | 4.6 | 3.0 | 4.5 |
| Disk, MB, most | 1.7 | 4.6 | 6.8 | 6.9 | 6.9 | 6.9 | 6.8 | 6.9 |

Disk use is flat, with a peak of 8.2 MB. The median node's memory is flat from minute 20. The largest node's moves between 50 and 55 MiB.

**The history fails P5:** of 5,459,029 operations, 39 updates missed the 5 s deadline. It broke no other promise. The p99 was 655 for scans and
3,024 for acknowledgments.

## Simulated

The simulator runs the real protocol code at sizes that no test fleet has. Every member writes and scans at the full rates, with Poisson arrivals,
3 ms syncs and four regions 20 ms apart. **Computing takes no time in these runs**, so real waits will be longer. Values are 32 bytes, which leaves mostly the
protocol's own bytes. Each row is one seed at commit `8279a02`, measured for 2 s after 1 s of load:

```sh
cargo run --release -p stillframe-sim -- -j6 measure -n 2000 --value-bytes 32 --link-mbit 500 --jitter 1ms --warm-up 1s --span 2s --drain 2s
```

| Nodes | Waves a second | Messages an operation | Messages sent a second, median / busiest node | Sent, Mbit/s, median / busiest | Received, Mbit/s, busiest | Scan p50 / p99 | Acknowledgment p50 / p99 |
|---|---|---|---|---|---|---|---|
| 100 | 8 | 27 | 388 / 2,470 | 0.8 / 3.6 | 1.8 | 30 / 35 | 190 / 270 |
| 600 | 8 | 17 | 320 / 2,876 | 4.4 / 14 | 10 | 38 / 48 | 184 / 266 |
| 1,000 | 8 | 17 | 351 / 2,932 | 7.0 / 22 | 18 | 45 / 62 | 185 / 246 |
| 2,000 | 8 | 20 | 423 / 3,975 | 14 / 47 | 44 | 50 / 70 | 190 / 255 |
| 5,000 | 6.5 | 26 | 539 / 6,412 | 29 / 143 | 147 | 92 / 113 | 225 / 322 |
| 10,000 | 4.5 | 24 | 487 / 8,529 | 38 / 285 | 352 | 97 / 121 | 338 / 461 |

Every operation finished. The last row takes 66 GB of memory and 2.2 hours of processor time. [testing.md](../docs/dev/testing.md#measuring) says what the simulator leaves out.

## What a site needs

For 600 sites at these rates. This is an estimate from [the fleet's figures](#the-fleet). Any node may become the lead or a relay, so size for the busiest.

| | Provide | Why |
|---|---|---|
| Link | Over 100 Mbit/s each way, or over 30 with telemetry | The busiest node's mean, with room to spare. Waves come in bursts, and the measured waits are for links with no cap |
| Disk | Flash rated for 20 GB of writes a day, and 100 MB free | About 200 KB/s, in 11 syncs a second. A fleet of 16 writes nearly four times as much |
| Processor | Half of one core as fast as a server's | The busiest measured node used a third of a core |
| Memory | 128 MiB | The most measured at 600 nodes, with no liars, is 60 |

**The heads' traffic limited growth.** Each voter in a row sent its head 8 bytes for every scan in the fleet. At the full rates that is 26 Mbit/s
with 2,000 sites and 290 with 10,000, whatever the values' size.

## Beside etcd and simplex

Commit `db990b6`, on the machines of the runs in [a later entry](beside-etcd-and-simplex.md#earlier-runs-of-the-peers-in-four-regions), which has the peers' rows.

**Stillframe has the fastest scans, and the slowest updates.**

- **etcd wins on updates and processor, if you need not tolerate liars.** At 100 sites its updates take a quarter as long, on about
  4 cores in all against 11. Its scans take twice as long. Here it holds 250 sites, is unsteady at 300 and fails at 600, which
  [Stillframe runs](#the-fleet) on the same two-core machines. On a faster network etcd holds more: 500 on loopback.
- **Simplex wins on updates,** by nearly half at 16 voters and by a tenth at 100. Stillframe's scans are 2.3 times as fast at 16 voters
  and 4.5 times at 100, on half the processor or less. With its blocks paced, simplex can use less processor at 16 voters, and
  about twice Stillframe's at 100.
- **A killed leader does not show in Stillframe's longest waits.** By default it stops etcd for 1.3 s. With short timeouts
  the peers' longest updates are 1.5 to 2 times Stillframe's at 100 sites, and simplex's are level at 16.

| Sites | System | Runs | Scan p50 | Scan p99 | Update p99 | Cores a node, median / busiest | Cores a machine, with tunnels and load |
|---|---|---|---|---|---|---|---|
| 16 | Stillframe | 4 | 27 | **42** (40 to 49) | 176 (163 to 238) | 0.10 / 0.14 | **0.25** |
| 100 | Stillframe | 2 | 31 | **47** (47 to 48) | 235 (235 to 235) | 0.11 / 0.22 | 0.31 |

The machine that held simplex back gave Stillframe its worst run at 16 sites. After the lead is killed:

| Sites | System | Failure detection | Runs | Stall | Longest scan | Longest update |
|---|---|---|---|---|---|---|
| 100 | Stillframe | The default | 2 | | **55** (55 to 56) | **343** (337 to 349) |
| 16 | Stillframe | The default | 4 | | **49** (43 to 58) | 272 (207 to 290) |

With no kill, the longest update at 100 sites was 345 and 363.

## The clients

The median time from a call to having every value, apart from the protocol's own wait, with 2 KB random values on loopback.
Measured on a shared 32-core AMD EPYC machine. A node encodes its newest view while a scan waits for the quorum, and scans
that return the same view share the encoding.

| Client | 16 slots | 600 slots |
|---|---|---|
| Rust, an update | 0.14 ms | 0.14 ms |
| Rust, a scan in CBOR | 0.33 ms | 0.64 ms |
| Rust, a scan in JSON | 0.38 ms | 1.9 ms |
| Rust, a scanner, with one slot in ten changed | | 0.53 ms |
| Rust, reading CBOR over HTTP/1.1 and decoding nothing | 0.16 ms | 0.49 ms |
| `stillframe scan` | 5.2 ms | 4.7 ms |
| `stillframe scan --json` | 5.0 ms | 6.2 ms |
| `curl`, in JSON or CBOR | 13 ms | 11 to 12 ms |

`cargo bench -p stillframe-api` prints the Rust rows, each scan after 2 ms of idleness. With `-- 600 7400` it serves such scans on port 7400 instead, and
`hyperfine` timed the commands against that. Their time is mostly that of starting a process, which is 3.5 ms for
`stillframe --version`: in a loop, use a client library, `watch` or `update --lines`.

The Python client. The median time of a call, apart from the protocol's own wait, with 2 KB random values on loopback. Measured with
Python 3.11 on a busy 32-core AMD EPYC machine.

| Call | 16 slots | 600 slots |
|---|---|---|
| asyncio, an update | 0.25 ms | 0.21 ms |
| asyncio, a scan | 0.32 ms | 3.5 ms |
| Blocking, an update | 0.65 ms | 0.50 ms |
| Blocking, a scan | 0.71 ms | 4.1 ms |

Five blocking scans a second of 600 slots take 0.03 core.

## The site agent

This ran after the release, on its core. With 40 nodes and 40 agents on one busy 32-core machine, for 84 s of kills, pauses, a blackout and two new keys:

| Measure | Result |
|---|---|
| Periods oversold | 0 of 163. The median period sold 902 kW |
| Sales | 855, and 11 to 32 at each site |
| Telemetry | 58,714 acknowledged, and none refused with 409 |
| An agent's rates, in each 5 s without an outage | At least 19.6 acknowledgments and 4.8 scans a second |
