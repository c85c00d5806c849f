# Hubs

Hubs now [take turns](#hubs-by-turns). The first three sections are about the standing hubs that came before.

Figures are scan p50/p99, then acknowledgment p50/p99, in ms, on the fleet. Each is one run of 8 or 9 s, and p99s move by a fifth between runs.
The last release gave 70/134 and 330/465 on the same machines.

## The roofline

A scan needs one round trip between regions (20), one within a region (4) and half a hub's gap. With no updates it takes 34/41, near that floor.
A burst of 25, 75, 150 and 600 messages came back in 5.5, 5.8, 6.2 and 11.5 ms, against 3.8 for one. So a star beats a tree, whose every level costs a hop.

Under load the bottleneck is the machines' processors. The tunnel costs about 60 µs at each end of a message, and 0.65 core a machine. The four nodes take 0.5.
A hub at a 10 ms gap sends 11,000 messages a second and takes as many, which is 1.3 cores more. Every scan crosses such machines, and their nodes miss waves.
So scan p99 is about three times the floor, and the target of 70 is missed.

## Attempts

| Change, on top of the last that was kept | Scans | Updates | Kept |
|---|---|---|---|
| First build: 10 ms gap, driver at nice 10, eager hedges | 74/473 | 617/1,358 | |
| Blocks of 150, or of 38 | 84/326, 72/373 | | No |
| Hedges that follow the usual wait, within a budget; nice 0 | 63/156 | 447/859 | Hedges |
| Nice 5 | 57/124 | 444/682 | Yes |
| 20 ms gap | 64/127 | 370/660 | Yes |
| 30 ms gap, with paced bundles | 72/162 | 368/607 | No |
| Two hubs a block | 57/121 | 371/668 | Yes |
| Four hubs a block, 25 ms gap, late owners sign | 57/122 | 386/695 | No |
| Two hubs, late owners sign: nice 5, 2 and 0 | 55/114, 63/146, 66/143 | 369/676, 394/750, 370/649 | No |

I guessed that queues behind the waves made the tail, and spent two attempts on that ([pacing-waves](pacing-waves.md)) before I read the busiest node's message count.

**A poll in place of a certificate** is built in 6e35260, which is in the history but not in the tree. Among 100 simulated nodes it cut scan p99 from 56 to 50.
On the fleet a scan waits only 3 or 4 ms for its view on average, and one seed in 3,000 stalled with it for a cause that was not found.
One pairing for both seal and certificate was not tried.

## Lying hubs

Liars in the first places of every block stopped scans: `corrupt` gave a p99 of over 3,000 among 100 simulated nodes. A sweep of a third of the block alone left
4,400, since a hub that answered a later poll with rubbish was excused for the earlier ones. Mending that gave 1,500. Never forgetting the last winner, with
more frequent sweeps, gave 163, and 161 for `swallow`. `spoil-sums` rose from 333 to 857.

## Hubs by turns

The busiest node sent 7,268 messages a second against the median's 535, and the sites on its machine had the worst waits. The hubs' order also needed sweeps,
trials and winners to get past liars in its first places, and an audit found a scanner that stalled for good in that machinery.

A prototype that read the wall clock came first, to see whether turns were worth a shared beat. One run of 8 s each, on one set of machines:

| | Scans | Longest scan | Updates | Oldest slot p99 | Busiest node, messages a second |
|---|---|---|---|---|---|
| Two standing hubs a block, 20 ms | 56/158 | 1,726 | 374/718 | 2,627 | 7,268 |
| A new hub every 20 ms | 55/126 | 293 | 368/705 | 920 | 1,600 |
| Standing hubs, two collectors | 57/137 | 709 | 399/839 | 1,246 | 6,507 |
| A new hub every 12 ms, two collectors | 49/121 | 275 | 391/694 | 902 | 1,459 |
| No scans at all | | | 297/615 | | 2,014 |
| The last release | 67/134 | 261 | 336/532 | 832 | 2,830 |

So turns remove the worst sites, and I was wrong that hubs made the updates' tail: it is there with no scans. Two collectors only made rounds longer.

**The beat.** The options were the wall clock, a clock for the whole fleet from pings, certificates' arrivals, and a token that each hub hands on. A wrong wall clock
must cost nothing, certificates reach a busy node 50 ms late, and liars would hand a token to each other. Each block therefore keeps its own beat, as the median of
what its members' questions say. Scanners learn it from reports.

**Late polls.** In the prototype a nonce that missed its turn got a question of its own, which more than doubled the questions. It is now passed to the next turn's hub.

**Distrust.** A scanner could turn from a bad hub to another for the same tick. But every false suspicion would then cost a block's worth of messages, most of all under overload.
It waits for the next tick instead. Hubs are drawn by a hash, because in any regular order a third of a block can take a long run of turns.

Scan p99 among 33 liars of 100, simulated with no cost for work, from the moment that they begin. It is 29 with none:

| `silent` | `swallow` | `corrupt` | `skim` | `spoil-sums` | `offbeat` | `bad-tag` | `false-alarm`, `flood-polls`, `flood-more` |
|---|---|---|---|---|---|---|---|
| 127 | 77 | 77 | 58 | 56 | 40 | 35 | 29 |

What it took, each found by a failing test: a rested hub comes back only beside another (`swallow` was 76 ms for good without that); blame needs a loss that lying
voters cannot explain (`garble`); and a small fleet on slow links asks its voters directly at the first hedge, or scans of a bare quorum time out.

### On the fleet

The first build with a beat sent 220 poll messages a node a second where 85 were due. A hub that passed a poll on was blamed for bringing nothing, so scanners asked two hubs a block, and
that made more such cases. Reports now say whether the poll was passed on, and a hub is slow only against the other hubs of the same poll. Even so a fifth of the polls are passed
on, since they queue behind a wave, and on these machines scanners find enough slow hubs to ask two most of the time. That costs 3 messages an operation:

| One run of 7 s each | Time to a quorum's answers, p50/p99 | Polls that needed a hedge | Messages an operation |
|---|---|---|---|
| Two hubs a block while troubled | 39/65 | 0.4% | 27 |
| Always one (40eb012, `ND=1`) | 39/86 | 1.7% | 24 |

The second run also had a machine fall behind for 3 s, and two updates time out there ([pacing-waves](pacing-waves.md#open)).

### How far from the roofline

With turns and [paced bundles](pacing-waves.md), a scan's p50/p99 is 50/105 against the release's 67/133. By stage:

| | p50 | p99 | Floor |
|---|---|---|---|
| A quorum's answers | 39 | 65 | 30: two round trips and half a turn |
| With the wait for a view that is being voted on | 42 | 81 | |
| At the client, with 1.2 MB read and checked | 50 | 105 | |

A scan that meets a vote waits for its certificate, 42 ms at p99. The last 24 ms are the client's and the HTTP thread's wait for a core during a wave: the load generator alone
sends 14 ms late at p99. So the target of 70 is missed by half, and the poll itself is no longer the larger part of the miss.

**Processor time.** The median node still takes 0.12 core against a target of 0.07. A profile on the fleet is flat: switching threads 17%, pairings 12%, signatures 6%, hashing 6%, and 7% for
recounting the wave at each bundle. Stand-ins now recount once a linger, and turns took the busiest node from 0.22 core to 0.17. Neither moved the median, as the polls' second hubs cost what they saved.

**Among 199 liars on the fleet** scan p99 fell from 1,059 and 1,343 with standing hubs to between 210 and 670, in four runs. The target is 200. Rounds then take half a second, and a scan that meets a vote waits for its
certificate. Turns, second hubs and the changes in [liars](liars.md) were measured only together there.

**When a machine dies or hangs** the longest scan took 267 ms, against a target of 250. That is no longer than in runs with no fault, and comes from the machine that is shortest of processor time.

**Through each client,** at 40 nodes on a busy machine, p50/p99 as the median of three runs:

| | Rust, changed slots | Rust, CBOR | Rust, JSON | Python |
|---|---|---|---|---|
| The last release | 5.6/14.6 | 5.2/17.9 | 5.0/12.5 | 8.0/13.2 |
| Now | 2.9/11.0 | 2.9/10.2 | 3.1/13.2 | 3.2/10.7 |
