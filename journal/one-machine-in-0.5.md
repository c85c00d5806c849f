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

No measured call failed. A follower used 0.03 of a core, and a voter 0.21 to 0.25. We kept neither the warm-ups' failures nor the histories' verdicts, so 600 sites ran three times more, on a fresh machine.

### One run collapsed

| Run | At the followers | Failed, with the warm-up | The load generator |
|---|---|---|---|
| 1 | | **219,214 of 270,330** | 7.3 cores, and 428 ms late at p99 |
| 2 | 270 / 1,444 | None | 4.1 cores, 47 ms |
| 3 | 326 / 1,679 | None | 4.3 cores, 61 ms |

So **the aim that no call fails is missed, in one run of six.** The first errors were the clients' own timeouts, and no update finished in the first 5 measured seconds. The checker named only failed calls. The other two histories passed.

The cause was not traced, and the run's files are gone. It was the first run on that machine, whose memory had never been touched, and that is our guess. In the first series, each run of 600 followed others.
The machine has no time to spare, so a bad start may keep itself going, as [an overload can](bugs/overload-outlasts-its-load.md). We cannot say whether the new [refusals](backing-off.md#calls-that-lie-unread) had a part.
The earlier work on this stage is in [quicker-followers](quicker-followers.md#a-full-machine) and [followers-on-600-sites](followers-on-600-sites.md).
