# Many nodes on one machine

> This entry was written for release 0.1.0. It has been replaced by [threads-and-cost](threads-and-cost.md).

**The problem.** On one 32-core machine, at the full rates, 100 nodes should have a scan p99 of 12 ms and an acknowledgment p99 of 100. With 600 nodes
every operation should finish, at 250 ms and 1 s. Both goals are missed, and **600 nodes do much worse than on 0.1.0**. None of the attempts below was kept. [A later fix](bugs/lateness-makes-work.md) has runs with long timeouts.

All runs are of `scripts/bench/local`, on virtual machines that ran nothing else. Pairs of figures are scan / acknowledgment p99, in ms.

| Three runs each, in turn | `b694644` | 0.1.0 |
|---|---|---|
| 100 nodes, 20 s | 20.2 / 119, 25.4 / 140, 22.1 / 128 | 20.1 / 144, 20.7 / 149, 21.2 / 151 |
| A node's cores, and messages a second | 0.21, and 1,300 | 0.14, and 440 |
| 600 nodes, 10 s | 65 to 71% of scans and 96 to 100% of updates time out | 1,238 / 2,423, 3,625 / 5,376, 2,205 / 3,948 |
| Failed operations of 225,000, with the warm-up | 195,000 to 209,000 | 1, 304 and 0 |

Three later runs of `a19976f`, which asks the voters directly less often, were not in turn with 0.1.0. At 100 nodes they gave 22.1 / 131, 21.6 / 127 and 19.8 / 122.
At 600, 15 to 59% of scans and 67 to 95% of updates timed out, and only P5 failed.

## 100 nodes

**The bottleneck** is the round. The mean scan polls for 4 ms and waits 1.4 ms for a view, and a third of the machine is idle. But all 100 nodes check
a seal at the same moment, and then a certificate, and BLS arithmetic tops the profile. We infer that the slowest scans are those that meet an open vote and wait for
both queues. A round takes about 57 ms, and an update waits for up to two.

| Setting, one run of 8 or 10 s for each figure | p99 |
|---|---|
| Defaults: waves at least 40 ms apart, so rounds run back to back | 23.0 / 132, 21.5 / 126, 20.9 / 123, 21.9 / 130 |
| `tuning.wave_gap_min_ms` 15 | 20.9 / 121 |
| 36, while the host took processor time away | 32 / 201 |
| 41 and 42: waves 55 ms apart | **17.0 / 108**, 18.2 / 108 |
| 50 | 18.3 / 116, 18.0 / 119 |
| 60 | 16.9 / 126 |
| `peers.bulk_nice` 19 | 22.3 / 133 |
| Wave gap 50, and the driver under `SCHED_IDLE` | 26.3 / 152. Polls fall to 2.6 ms, but views come later |
| Wave gap 50, and `tuning.poll_gap_ms` 24 | 19.0 / 112 |
| Wave gap 50, and `tuning.poll_block` 34 | 18.1 / 114 |
| Wave gap 41, with poll gap 6 and block 34, or 24 and 25 | 17.0 / 109, 19.1 / 107 |

A gap that grows with the square root of a wave's entries gives 55 ms at 100, and leaves 600 as it is. It would beat 0.1.0 on both figures. It was not kept, because
on `9bc508c` it failed three simulated tests. Two missed their limits narrowly: `values_that_turn_large_together_do_not_share_a_wave` and
`members_on_thin_links_finish_their_updates_and_scans`. In the third, seed 13 with 100 members and the least caps, **mustered voters made no round in a minute**.
With the same change on `593c753` that seed passes. We did not find the cause, so it may only be hidden.

## 600 nodes

**The bottleneck** is the processor, of which a node can have 53 thousandths of a core. The read thread takes 19 to 26, the HTTP server 6, and the load
generator would need 6 or more. A full round costs the driver about 25 ms, so there are 0.3 to 0.9 rounds a second. The generator is starved too, and sends up to 4 s late.
0.1.0 sends about 80 messages a second from each node here, and this build 370 to 1,400.

Lateness still makes work:

| A node's | Expected | Overloaded | Likely cause, from the code |
|---|---|---|---|
| Polls and reports a second | 80 | 100 to 270 | Hedges, doubled polls, and late polls that are passed on |
| Questions and answers a second | 166 | Up to 350 | A poll's wait stops growing at twice its idle value, so scanners go on to ask all voters directly |
| TCP connections | About 50 | 200 to 310 | Detours to members that had not yet started |

| Attempt, one run each | Scans that time out | Updates |
|---|---|---|
| Defaults, 12 runs | 2 to 80% | 39 to 100% |
| Start the load 40 s after the nodes | 26% | 72% |
| The same, with `tuning.poll_gap_ms` 96. Reads take 14 thousandths | 8% | 42% |
| Poll gap 96, and `tuning.poll_block` 300 | 4% | 35% |
| Poll gap 96, and `peers.bulk_nice` 10 | 0.4% | 57% |
| Polls' waits and gap follow how late the read thread's timers fire, by two factors | 25%, 16% | 58%, 60% |
| The same, with `peers.bulk_nice` 15. Rounds all but stop | 0.4% | 89% |

Following the timers held the read path to 200 messages a second and the mean poll to 50 ms. But timers fire only 2 to 6 ms late on average even here, which is too close
to what a healthy small machine may show. The defaults' runs differ so much that none of these gains is certain.

**Which promises fail.** In ten runs at the full rates, seven of `593c753` and three of `b694644`, P5 failed every time, since operations took over 5 s. No other
promise failed. Those histories hold only 4 to 17 distinct views each, so they test the other promises lightly.

**Mostly slow writers** (`--update-rate 0.1 --hot 0.05 --hot-size 2048`). Every operation finished in one of five runs of `593c753`, at 1,045 / 2,199. In the others 3, 665, 3,001 and
8,427 of 55,000 failed. The read path alone takes half of the machine. With poll gap 96 and block 300, one run finished everything, at 539 / 1,378.

**A wrong guess.** We first took 0.1.0 to collapse as well, since 68% of its scans timed out. That was the first large run in a fresh virtual machine
([overload.md](overload.md)). Touch the machine's memory before measuring. Two of the 12 default runs above came before we did so.

## Ten times the load

At 100 nodes, on `f61639a`, a second `stillframe bench` added 45 scans a second at each node for 10 s, and in two of four runs 180 updates too. No operation failed.

| Two runs each | Before | The worst second | First whole second after | The median node's messages a second |
|---|---|---|---|---|
| Scans | 21 / 123 | 42 / 174 | 20.3 / 117, 20.6 / 119 | 1,330 to 1,950 |
| Scans and updates | 21 / 122 | 54 / 259 | 19.2 / 119, 19.6 / 119 | 1,310 to 1,880 |

So waits are normal again within 2 s, and messages rise by less than half. On 0.1.0, with updates, they doubled, from 430 to 854. The first generator's histories pass when the second only
scans. When it writes too they cannot be checked, since the first does not know its values.
