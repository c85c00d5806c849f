# Beside etcd and simplex

**The problem.** The peers had been measured only beside version 0.1. We wanted half of simplex's p99s and processor time, and half of etcd's stall.

**The result.** The stall's aim holds, even against etcd with short timeouts. The aim for p99s holds at 100 sites, and for scans at 16. **It is missed for updates at 16,** where simplex is faster.
**The aim for processor time is missed:** Stillframe takes 0.53 of simplex's at 16 sites and 0.88 at 100, and a paced simplex takes half of Stillframe's at 16.

## The runs

These are the cases of `compare/scripts/all` at `e60e089e`, by [this method](../compare/README.md), on a 32-core virtual machine that ran nothing else. That commit is from before the release's last changes to
second ballots, fetches and thin voters. The first ten cases ran in turn three times, and the rest then ran once. Waits are the median, p99 and longest, in ms. Cores are those of all members. Every history of Stillframe's passed.

| Case | Scan | Update | Stall | Cores |
|---|---|---|---|---|
| etcd-16 | 3.1 / 5.5 / 10 | 3.3 / 5.4 / 12 | 58 | 2.2 |
| etcd-16 | 2.8 / 4.8 / 12 | 3.6 / 6.0 / 17 | 40 | 2.1 |
| etcd-16 | 2.6 / 5.2 / 10 | 3.2 / 5.4 / 17 | 32 | 2.0 |
| simplex-16 | 26.1 / 60.7 / 77 | 26.4 / 61.4 / 91 | 59 | 7.2 |
| simplex-16 | 24.2 / 34.5 / 38 | 24.3 / 34.3 / 40 | 63 | 7.3 |
| simplex-16 | 22.8 / 31.4 / 34 | 22.7 / 32.2 / 36 | 54 | 7.5 |
| stillframe-16 | 2.8 / 6.8 / 8 | 33.6 / 53.4 / 58 | 64 | 3.9 |
| stillframe-16 | 2.9 / 7.6 / 11 | 33.7 / 53.9 / 66 | 70 | 3.9 |
| stillframe-16 | 2.4 / 6.3 / 11 | 31.5 / 49.2 / 52 | 75 | 3.7 |
| etcd-100 | 5.9 / 12.8 / 18 | 5.4 / 10.3 / 17 | 12 | 5.8 |
| etcd-100 | 5.2 / 10.7 / 15 | 4.5 / 8.7 / 15 | 10 | 5.6 |
| etcd-100 | 5.1 / 10.1 / 17 | 4.5 / 8.4 / 17 | 11 | 5.5 |
| simplex-100 | 280.8 / 434.4 / 518 | 281.7 / 430.0 / 539 | 105 | 21.0 |
| simplex-100 | 258.1 / 392.3 / 456 | 257.7 / 390.5 / 481 | 121 | 20.1 |
| simplex-100 | 300.1 / 446.5 / 522 | 298.0 / 444.7 / 541 | 136 | 19.0 |
| stillframe-100 | 5.2 / 12.3 / 24 | 91.2 / 138.8 / 168 | 76 | 17.5 |
| stillframe-100 | 4.8 / 11.9 / 22 | 89.3 / 142.7 / 221 | 74 | 17.6 |
| stillframe-100 | 6.7 / 20.0 / 39 | 100.4 / 178.0 / 225 | 77 | 17.9 |
| etcd-100-leader | 6.0 / 1061.4 / 1170 | 5.2 / 2007.0 / 2043 | 1127 | 4.1 |
| etcd-100-leader | 5.4 / 1321.1 / 1448 | 4.7 / 2010.2 / 2061 | 1341 | 3.9 |
| etcd-100-leader | 7.0 / 1342.9 / 1483 | 6.1 / 2010.6 / 2044 | 1374 | 4.4 |
| etcd-100-leader-tuned | 5.0 / 147.6 / 255 | 4.4 / 406.9 / 442 | 225 | 4.4 |
| etcd-100-leader-tuned | 5.3 / 214.2 / 318 | 4.6 / 408.0 / 440 | 284 | 4.4 |
| etcd-100-leader-tuned | 5.6 / 127.6 / 236 | 4.8 / 407.6 / 444 | 213 | 4.4 |
| simplex-100-leader | 264.1 / 1319.1 / 1497 | 262.9 / 1320.1 / 1576 | 613 | 18.4 |
| simplex-100-leader | 245.3 / 1138.0 / 1301 | 245.9 / 1142.5 / 1313 | 485 | 18.8 |
| simplex-100-leader | 248.8 / 1117.1 / 1282 | 249.9 / 1120.8 / 1318 | 471 | 18.7 |
| stillframe-100-leader | 4.7 / 12.1 / 22 | 89.6 / 136.1 / 188 | 110 | 17.0 |
| stillframe-100-leader | 4.7 / 12.6 / 21 | 88.3 / 130.9 / 152 | 74 | 17.3 |
| stillframe-100-leader | 4.8 / 11.7 / 21 | 89.8 / 132.3 / 149 | 85 | 17.2 |
| simplex-100-follower | 228.8 / 327.5 / 384 | 227.4 / 330.8 / 417 | 92 | 20.6 |
| stillframe-100-follower | 4.8 / 12.1 / 21 | 88.1 / 134.7 / 169 | 84 | 17.5 |
| simplex-16-paced | 40.7 / 65.8 / 68 | 39.7 / 66.0 / 71 | 54 | 1.8 |
| etcd-500 | 64.6 / 190.3 / 291 | 43.7 / 135.8 / 207 | 27 | 15.6 |
| etcd-600 | 749.6 / 4289.8 / 4878 | 326.9 / 2416.4 / failed | 248 | 16.2 |
| etcd-700 | 4680.7 / failed / failed | 1267.0 / failed / failed | 702 | 18.2 |
| simplex-200 | 3097.5 / 4457.4 / failed | 3092.4 / 4462.0 / failed | 379 | 25.8 |
| simplex-300 | failed | failed | - | 25.1 |
| stillframe-200 | 16.8 / 61.2 / 144 | 277.8 / 635.1 / 772 | 154 | 23.8 |
| stillframe-300 | 45.8 / 222.0 / 484 | 440.3 / 639.6 / 941 | 222 | 25.2 |
| stillframe-400 | 173.7 / 505.5 / 1042 | 1140.3 / 2289.9 / 3255 | 453 | 24.3 |

- `etcd-100-follower` ended with an error there, whose text was not kept. Three runs of it on another, busy machine had stalls of 23 to 27 ms, and no wait over 90.
- With no kill, the stall is the gap between two rounds or blocks. So the death of Stillframe's leader adds at most 35 ms to it. But that leader changes every 75 ms, and the one that was killed may already have cut its round.
  In a trial of the scripts with 7 nodes on an overloaded machine, where the dead node's turn came again and again, Stillframe's stalls were 422 and 427 ms.
- From 100 sites on, simplex and Stillframe mostly wait for the machine's cores. With a machine for each validator, simplex had half that p99 even across regions: see below.
- No size above 400 was tried for Stillframe, and none between 100 and 200 for simplex.

## Earlier runs of the peers, in four regions

[Version 0.1](figures-of-0.1.md#beside-etcd-and-simplex) ran beside these. At 100 voters simplex's leader sent each block through 12 relays. Its paced runs had one thread, and the others two. The two etcd members that shared a machine had `GOMAXPROCS=4`.

The sites are on two-core virtual machines in four regions, with a 20 ms round trip between regions. Each simplex validator
has a machine to itself. etcd's sites are spread over up to 145 of them, and its members are on four eight-core machines,
one a region, so two members share one. **All traffic passes through tunnels that use the machines' own cores**, which costs most where most
bytes or packets are sent. The machines' speeds differ by up to a factor of two.

A run is 4 s of warm-up and 10 s measured, which is too short to show rare pauses. Figures are medians over the runs, with the range in
brackets, and times are in milliseconds. The drivers check only that each scan holds every value.

### With no faults

| Sites | System | Runs | Scan p50 | Scan p99 | Update p99 | Cores a node, median / busiest | Cores a machine, with tunnels and load |
|---|---|---|---|---|---|---|---|
| 16 | Simplex, as fast as it can | 3 | 71 | 98 (95 to 3,663) | 96 (95 to 3,665) | 0.20 / 0.25 | 0.68 |
| 16 | Simplex, a block every 50 ms | 3 | 75 | 121 (107 to 131) | 127 (107 to 136) | 0.12 / 0.20 | 0.44 |
| 16 | Simplex, a block every 100 ms | 1 | 98 | 152 | 152 | 0.07 / 0.10 | 0.30 |
| 100 | Simplex, as fast as it can | 2 | 146 | 213 (211 to 215) | 214 (213 to 216) | 0.28 / 0.38 | 1.1 |
| 100 | Simplex, a block every 100 ms | 1 | 133 | 221 | 222 | 0.21 / 0.30 | 0.91 |
| 100 | etcd | 1 | 66 | 99 | 57 | 0.78 / 1.2, of five | 2.3 |

Simplex's run of 3,663 is one validator that fell seconds behind on a slow machine, while no other waited over 90 ms.

### How many sites etcd holds

One run a row.

| Sites | Scans' traffic, Gbit/s | Scan p50 / p99 | Update p50 / p99 | Cores a member, median / busiest | Busiest machine's cores, of 8 |
|---|---|---|---|---|---|
| 200 | 3.3 | 80 / 128 | 51 / 73 | 1.3 / 1.7 | 3.4 |
| 250 | 5.1 | 82 / 145 | 50 / 82 | 1.2 / 1.8 | 3.4 |
| 300 | 7.4 | 100 / 209 | 57 / 129 | 1.6 / 2.4 | 4.4 |
| 300 | 7.4 | 102 / 1,672 | 59 / 1,086 | 1.6 / 2.7 | 4.9 |
| 600 | 29 | 4,790 / failed | failed / failed | 2.6 / 4.9 | 6.4 |

Every scan's values leave one of five members, so their traffic grows with the square of the fleet. etcd itself takes only about half of those
machines' busy time, so **this limit is partly the network's**. On loopback, on one 32-core machine, etcd's scan p99 was 12 at 100 sites and
60 at 500, and it fell behind at 600 in two runs of three (medians of three runs).

### After the leader is killed

The leader's process is killed halfway through the run, so its sockets close. Hung leaders were not compared. The stall is the longest
time in which no site finished a scan, or none finished an update.

| Sites | System | Failure detection | Runs | Stall | Longest scan | Longest update |
|---|---|---|---|---|---|---|
| 100 | etcd | The default: 1 s election timeout | 4 | 1,323 (1,100 to 2,032) | 1,476 to failed | 2,060 to failed |
| 100 | etcd | 200 ms, with a 20 ms heartbeat | 3 | 343 (322 to 346) | 646 (630 to 1,003) | 656 (595 to 1,334) |
| 100 | etcd | 100 ms, with a 20 ms heartbeat | 3 | 170 (170 to 182) | 456 (435 to 463) | 524 (473 to 818) |
| 100 | Simplex | 300 ms leader timeout | 2 | 335 (332 to 338) | 688 (685 to 691) | 713 (705 to 721) |
| 16 | Simplex | 100 ms leader timeout | 3 | 136 (132 to 213) | 235 (209 to 3,916) | 244 (238 to 3,880) |

The stalls are mostly a setting, and the shortest leave
little room for a slow link. etcd's waits also depend on when its clients send a request again: after 400 ms with the short timeouts,
and 250 ms or 1 s with the default. In these runs its sites share 13 machines.
