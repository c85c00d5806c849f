# Hubs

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
Not tried: a new hub for every question, which would spread the cost evenly but needs a shared beat.

**A poll in place of a certificate** is built in 6e35260, which is in the history but not in the tree. Among 100 simulated nodes it cut scan p99 from 56 to 50.
On the fleet a scan waits only 3 or 4 ms for its view on average, and one seed in 3,000 stalled with it for a cause that was not found.
One pairing for both seal and certificate was not tried.

## Lying hubs

Liars in the first places of every block stopped scans: `corrupt` gave a p99 of over 3,000 among 100 simulated nodes. A sweep of a third of the block alone left
4,400, since a hub that answered a later poll with rubbish was excused for the earlier ones. Mending that gave 1,500. Never forgetting the last winner, with
more frequent sweeps, gave 163, and 161 for `swallow`. `spoil-sums` rose from 333 to 857, and is open.

## Open

- Among 199 mixed liars on the fleet, rounds slow to about one a second and updates time out. The cause was not traced.
- Each fresh start that came straight after a run with liars failed to form a cluster. In one, nodes held proofs against the earlier run's liars, so some
  of that run's processes must have overlapped the wipe. That it explains all of them is not shown.
