# Quicker scans and acknowledgments at followers

**Decision.** A follower polls through both of its voters, and hubs gather guests' polls for half as long. The cutter checks followers' signatures while its cut travels, and a gateway passes on entries that are a little late.
The waves keep their pace, and the cutter its wait. A follower that is itself late blames no one.

Pairs are scan / acknowledgment p99, in ms, on [the mixed fleet](followers-on-600-sites.md) with 121 voters and 479 followers. "Fibre" leaves out the tenth of the machines that lost most time to other tenants.

## The questions for the fleet

The [last runs](followers-on-600-sites.md) missed their aims, and had no log. The tails come from machines that other tenants pause, which one machine does not have, and a view's bytes need all 600 sites.

1. Which stage makes a scan's and an acknowledgment's p99, and which of a dozen switches shortens it?
2. What do 40 lying voters and 100 lying followers cost, with and without a cap on followers' values? What do random values cost?
3. With the switches that won, what are the ratios to 0.4.1, three times in turn? Do the cures for liars hold? What do 61 and 31 voters give, for the manual's table?

**Method.** Runs differ by more than most switches do. So a scratch build changed its switches every 4 s by the wall clock, within one run of 100 to 120 s, and logged each stage. Each setting had three to six turns, or 10,000 to 40,000 scans.
The commit "Log the stages of scans and rounds, with switches for trials on a fleet" has it. Those builds had thin LTO, and their histories were not checked, apart from the first.

## The roofline, and where the time goes

These are from before any change, at followers on fibre. The median machine lost 3.5% of its time.

| A scan | The least | Median | Mean among the scans from p99 to p99.7 | Share of those that it delayed most |
|---|---|---|---|---|
| From the client to the follower's core | 1 | 3 | 13 | 18% |
| To the gateway and back | 2 | 3 | **26** | **47%** |
| At the gateway: a hub's turn, its block, and 20 ms between regions | 24 | **33** | 45 | 21% |
| The wait for a view | 0 | 0 | 4 | 7% |
| To the client | 0 | 0 | 3 | 4% |
| In all | 27 | 41 | 90 | |

The p99 is 74 to 86 at whatever point of a round a scan begins. So it is not the bursts of the product's own work, but the pauses of the follower's machine and of its gateway's. We had meant to give polls a thread of their own, and did not.

| An entry | The least | Median | p99 |
|---|---|---|---|
| From signing until the wave leaves the gateway | 1 | 22 | 70 to 120 |
| Until the cutter lacks only 40 voters' entries | 12, and 14 for the signatures | 35 | 50 to 60 |
| **Until the cut leaves** | 2 for its coding | **24** | |
| The cut's way, and the wait for values | 10 | 9 | |
| Coding and saving | 5 | 7 | 35 |
| The seal, and the vote | 13 | 29 | 54 |
| The certificate, and the hop to the follower | 15 | 24 | 47 |
| From signing to the acknowledgment | 72 | 156 | 300 |
| A round, for whose next wave an update first waits | 72 | 153 | 213 |

An update waits for up to a round, and then for its entry. So its p90 is about 300, and the p99 adds the longest rounds and the 0.5 to 1.4% of entries that miss one. **The aim needs rounds and entries of about 110 each.**
The stage that misses it is the cutter's wait for the last voters, whose machines are paused. One round in ten has a starved cutter besides, and its wave takes 115 to 170 ms.

## What each switch gave

Each row compares turns of one run. "Entry" is the median from signing to the acknowledgment, and "miss" is followers' entries on fibre.

| For scans | Fibre: median | p99 | A poll's p99 | Kept |
|---|---|---|---|---|
| **Each poll through both voters** | 41 to 40 | 82 to 74 | 71 to 61 | Yes, up to five followers for each voter. It adds half to the fleet's polls |
| **Guests' polls gathered for 4.8 ms, and not 9.7** | 41 to 38 | 82 to 84 | 71 to 71 | Yes. A voter gets 100 more questions a second |
| Both | 41 to 38 | 82 to 77 | 71 to 61 | |
| Gathered for 2.4 ms | 41 to 38 | 82 to 76 | 71 to 65 | No: it doubles the questions again for half a millisecond |
| Two hubs in each block | 41 to 41 | 82 to 77 | 71 to 70 | No |
| A hedge at 50 ms for 77 | 41 to 41 | 82 to 87 | 71 to 76 | No: 7% of polls were hedged |
| Hubs leave out twice as many voters, with quicker waves | 41 to 45 | 82 to 109 | 71 to 104 | No: three blocks are then no quorum |
| The follower's core at the clients' priority, in a run of its own | | | | No: a scan took 3 ms more than its poll, as before |

| For acknowledgments | Entry | Miss | Fibre p99 | Kept |
|---|---|---|---|---|
| **The cutter checks only a sample of each relay's signatures before it cuts** | 172 to 163 | 1.3 to 1.9% | 455 to 447 | Yes |
| **A gateway sends entries that are up to 30 ms late, and not 10** | 170 to 163 | 2.2 to 1.9% | 462 to 447 | Yes |
| **No zstd where the edits are short.** It was never tried alone | | | | Yes. By arithmetic it takes 1 to 2 ms from the wave's start |
| A relay waits half as long for its row | 162 to 163 | 1.2 to 1.9% | 423 to 447 | No |
| Those four together, in another run | 156 to 145 | 1.4 to 0.7% | 416 to 371 | |
| The cut leaves at most 20 ms after two thirds have come | 145 to 145 | 0.7 to 1.8% | 371 to 434 | No |
| A miss weighs 3 for 10 | 145 to 145 | 0.7 to 1.4% | 371 to 388 | No |
| That, and rounds of 137 ms for 148 | 145 to 142 | 0.7 to 1.9% | 371 to 422 | No |
| Rounds of 122 ms, with the cut's cap | 159 to 147 | 0.5 to 4% | 401 to 412 | No |
| Followers aim 19 ms closer to the wave | 154 to 145 | 0.8 to 3.6% | 371 to 429 | No |
| Each entry to both voters | 159 to 167 | 0.5 to 0.5% | 401 to 441 | No, though cellular misses fell from 4.2 to 2.5% |
| Rows of one, so that each voter sends to all, in a run of its own | 167 | 0.6% | 378 | No: the cut came after 75 ms for 70 |

**Whatever hurried the wave lost again.** An earlier cut only moved the wait to the voters, who lacked the same values, and each miss costs a round. The medians fell by 5 to 20 ms, and no p99 did.

The sample has a price. With 8 of 25 simulated voters telling `garble`, followers' acknowledgments had a p99 of 372 for 300 in the first 4 s, and with `corrupt` 324 for 374. A cutter that has met a forgery checks all again, for 20 s.

## Thin links

- **At a load's start,** every slot gets its first value, which makes a view of 310 KB. It left only after the last one's receipt, and so seemed late. The follower raced it, and the rival sent as much again over the same link.
  A link with round trips over 100 ms is now allowed four more, up to 670 ms, for a view to begin. A simulated follower's longest wait went from 3.6 s to 2.2.
- **Among lying upstreams,** a rival had forgotten the follower's base, which was over 12 rounds old, and sent all 380 KB. It was given up just before the end, and the next began again. A voter now keeps 24 views, and a rival gets that allowance too.

## A full machine

In turn with etcd, the build from before these changes failed 160 and 3,400 calls in two of three warm-ups at 600 sites. Followers decided to dial 11,000 to 21,000 times in 18 s, and hedged a quarter to a third of their polls.

They took their own waits for a processor for their voters' faults. And a voter began only 18 handshakes a second, so dials queued for over a second, went unanswered, and were followed by more. We take that for the untraced failure at 500 sites too, and did not prove it.

Every wait by which a follower judges another now has one slack, which grows with the lateness of its own timers. No peer can stretch that. It replaced five constants. In the simulator, 36 followers on a full machine dialled 3 times in 5 s, for 62.
