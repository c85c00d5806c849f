# Aggregators between the voters and the collectors

**Problem.** Each of a round's eight collectors got a packet from every voter and sent one to each, and the cutter sent one to each. A packet costs the fleet about 56 µs at each end, on two cores that four nodes share.
That is 34 ms for a burst of 600, and 110 for one of 2,000.

**Outcome.** Aggregators were built in 650fbd5d and fac50722, and **taken out again** in d4bc28bd. They lost on the fleet at 600, and gained too little at 2,000 to pay for some 600 lines.

## Options

| Option | Verdict |
|---|---|
| Aggregators send their partial sums to each other, and each makes the whole sum | One hop fewer. But 40 aggregators among 600 would send 40 packets for each partial sum, and collectors, reminders and stand-ins would all change. Not built |
| Aggregators that stay for many rounds | A ban would then last. But a block whose aggregators have all failed stays so, unless members agree on new ones. Not built |
| **Each block draws five aggregators for each sum, below the four collectors** | Built, and taken out |
| A signed partial sum, whose proof goes to all | Every node would spend a pairing on each liar. Not built: see the bad partial sums below |

- **Five,** since with a third of the members silent, some one of 8 blocks has no working aggregator in 3% of the steps. With three it is 26%.
- **An aggregator checks what it sends.** That is one more pairing in a row. In return every block searches for its own bad shares at once, and a bad partial sum is its sender's lie.
- **It sends** when it has its block's part of a quorum, when it has all whom it expects, and otherwise a few milliseconds after a share. It takes only subjects that it has signed itself, so liars cannot make it work.
- **A collector uses the largest partial sum of each block,** and any share that was sent to it directly. So stand-ins, who ask the voters themselves, work as before, and progress rests on no aggregator.
- **The first cutter signs its cut,** which goes down the same tree. A signed cut counts only if it is of a later round than any of that cutter's, so a replay displaces nothing.

## In the simulator

`measure --fleet --start-speedup 64 --settle 3s --warm-up 1500ms --span 3s --scans 0.2 --updates 10 --value-bytes 256`, one run each. Scans are few since the polls of that day filled the machines by themselves.
The cut still went directly, except where said. Times are ms.

| Members | Update p50 / p99, direct | With aggregators | From vouch to seal, and vote to certificate, mean: direct | With aggregators |
|---|---|---|---|---|
| 100 | 146 / 210 | 166 / 236 | 21, 20 | 25, 26 |
| 600 | 388 / 643 | 327 / 480 | 53, 48 | 39, 35 |
| That, with the cut in the tree too | | 309 / 545 | | 39, 34 |
| 600, 199 dead | 617 / 936 | 296 / 429 | 128, 72 | 46, 55 |
| 199 withhold their shares and sums | 806 / 1,454 | 619 / 1,288 | 123, 226 | 108, 141 |
| 199 begin to send bad shares | 2,298 / 3,750 | 1,721 / 3,317 | 51, 1,305 | 309, 900 |
| 199 begin to send bad partial sums, with the cut in the tree | | 445 / 664 | | 77, 82 |
| 199 mixed liars | 1,361 / 2,598 | 747 / 1,796 | 208, 166 | 73, 59 |
| 2,000 | None finished | None finished | 1,038, 224 | 956, 201 |

At 2,000 both runs drowned in other things: each node got 470 words a second from members that said that they were late, and hedged polls.

## On the fleet

**The simulator was wrong about 600.** One run each, on the same machines, with the cut sent directly:

| | Scan p99 | Acknowledgment p50 / p99 | Vouch to seal, p50 | Vote to certificate, p50 | Messages a second |
|---|---|---|---|---|---|
| Direct | 89 | 336 / 608 | 42 | 38 | 953 |
| With aggregators | 120 | 369 / 736 | 43 | 35 | 1,085 |

A later run with three aggregators, the cut in the tree and leaner polls gave 104 / 612 at p99. Direct runs of that build gave 61 / 346 and 73 / 412, on quieter machines (steal 0.02 and 0.06, against 0.07).
Among 199 mixed liars the first build gave 693 / 1,555, and had no direct run beside it. The simulator's gain with 199 dead was not tried on the fleet.

Two more hops and two more pairings in a row cost what the shorter bursts saved. Shares also arrive spread over 10 or 20 ms, so a collector's queue was shorter than we had reckoned.

**At 2,000,** with telemetry, two nodes a core and blocks of 125, both runs were overwhelmed when the load began, and were still recovering 15 s later. One run each:

| | Nodes driven | Updates that failed | Acknowledgment p50 | Vouch to seal, p50 | Vote to certificate, p50 |
|---|---|---|---|---|---|
| Direct | 1,984 | 10% | 2,934 | 210 | 188 |
| With aggregators | 1,840 | 13% | 2,433 | 183 | 159 |

So the bursts are not what fails first there: see [the onset of a load](onset-of-a-load.md). No run reached a steady state at 2,000, which is where aggregators should be tried again.

## What failed

- **With one aggregator a block and f members dead, 2 of 1,200 seeds stalled** for 6 and 12 s after the healing. Until polls had missed the dead, each step waited out a collector's whole patience, and the sum then went back through the same dead aggregator.
  A collector that has heard nothing from some block now reminds its voters after one round trip, and sends the sum to all who sent it their own shares. The same 1,200 seeds then passed.
- **Sending the sum directly to every block that has sent no partial sum** was our first idea for that. But a quorum can do without a third of the blocks, so it would have been 600 packets in a calm round of 2,000.
- **Collectors that tell each other of each bad share at once,** and search the accused last (258bb352), gained nothing. Among 300 with 99 liars, update p99 in two seeds was 1,617 and 1,187 before, and 1,744 and 1,143 after.
  We suspect that checking a proof, and the group that its share leaves, costs nearly what finding the liar does.
