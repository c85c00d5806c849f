# One machine with 0.5.0

**The questions.** Is a fleet of 100 voters within 1.05 of 0.4.1's waits? Does one machine hold 600 sites, of which 31 vote, and how does etcd fare beside that?

83b679ef, 0.4.1 and etcd 3.5 ran in turn on one idle 32-core virtual machine, three times each. Each build made its own load. Pairs are scan / acknowledgment p99, in ms.
[Overload](backing-off.md#the-release-in-turn-with-041) ran in the same series.

## 100 voters

`scripts/bench/local PROGRAM 100 --duration 10`, and `compare/scripts/local etcd 100 --warmup 3 --seconds 10`. No call failed, and every history passed.

| | Runs | Median | Cores a node |
|---|---|---|---|
| 0.4.1 | 13.8 / 141, 14.6 / 140, 15.8 / 154 | 14.6 / 141 | 0.182, 0.181, 0.186 |
| 0.5.0 | 15.6 / 141, 13.4 / 137, 14.7 / 137 | 14.7 / 137 | 0.191, 0.186, 0.188 |
| etcd | 12.6 / 9.9, 11.1 / 8.4, 11.4 / 9.2 | 11.4 / 9.2 | 5.5 in all |

The medians' ratios are **1.01 / 0.98,** and the worst pair's 1.13 / 1.00. A node still uses 3% more processor time, as it did before [the two savings](polls-on-uneven-machines.md#what-made-calm-rounds-longer), which were aimed at 600 voters.

## 31 voters, and the rest follow

`scripts/bench/local PROGRAM 31 --followers F --values telemetry --warmup 8 --duration 10`, and `compare/scripts/local etcd SITES --warmup 8 --seconds 10`, whose values are random.

| | 500 sites | 600 sites |
|---|---|---|
| At the followers | 178 / 952, 177 / 979, 183 / 1,068 | 263 / 1,361, 459 / 1,975, 302 / 1,481 |
| At the voters | 146 / 844, 144 / 807, 121 / 926 | 251 / 1,188, 404 / 1,737, 278 / 1,152 |
| etcd | 3,953 / 2,274 with some failures, 157 / 89, 167 / 99 | Failed three times |

No measured call failed. A follower used 0.03 of a core, and a voter 0.21 to 0.25.
