# Figures of the first builds with no lead

These were taken on the day that the core was [rewritten](no-lead.md), before it was tuned. Today's figures are in
[docs/performance.md](../docs/performance.md).

## What liars cost

Commit `bc45e3b`. [docs/dev/faults.md](../docs/dev/faults.md#what-liars-can-cost) gives the causes.

These are correct nodes' waits in ms, for the 3 s from the first lie, with 33 of 100 simulated members lying. Each is one run. The aim is a
scan p99 of 200, an acknowledgment p99 of 600, and no wait over 1,500. Bold misses it.

```sh
cargo run --release -p stillframe-sim -- measure -n 100 --work 1.6 --settle 2s --lie-late --lie NAME
```

| Lie | Scan p99 | Acknowledgment p99 | Longest wait |
|---|---:|---:|---:|
| `sign-anything`, which costs nothing | 36 | 170 | 177 |
| `mixed` | 86 | 372 | 394 |
| `corrupt` | **over 3,000** | 494 | **over 3,000** |
| `swallow` | **1,168** | 203 | **1,729** |
| `spoil-sums` | **333** | 170 | 456 |
| `silent` | 93 | **1,258** | **1,611** |
| `besiege` | 63 | **809** | **2,413** |
| `clog` | 112 | **815** | 843 |
| `churn` | 82 | **772** | 823 |
| `fork` | 39 | **673** | 832 |
| `usurp` | 39 | **670** | 717 |
| The worst of all others | 91 | 571 | 982 |

## The outage of an upgrade

Commit `98575b9`, with `scripts/bench/upgrade`. From release `5caf85b` to 0.2.0, on a busy machine of 32 cores, with no systemd and one clock:

| Nodes | No scan finished for | No update finished for | History |
|---|---|---|---|
| 16 | 0.7 s | 0.8 s | Passes |
| 100 | 1.7 s | 2.2 s | Passes |
