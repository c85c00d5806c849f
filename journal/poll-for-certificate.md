# A poll in place of a certificate

**The problem.** Once a third of the voters have voted, a poll's answers are above the scanner's snapshot. The scan then waited for the certificate, and for the pairing that checks it.
On the fleet that stage took 1.8 ms on average and 28 at p99, of a scan's 72.

**The rule** is R18 in [the protocol](../docs/dev/spec.md#scan). The model check takes two correct votes for a certificate, shown or not. So it needed only one new check: in every
state, a real scanner that gets every true answer and the liar's best confirms no ballot that lacks those votes. Seven weakenings in `scripts/weaken` break it.

## Each part's gain

Scan p50/p99 in ms, and the p99 of the wait for a view. Each is one run. The simulator's is `measure --fleet -n 200 --poll-block 25 --poll-gap 36ms --value-bytes 6000`.

| | Simulated | Its wait | The fleet | Its wait |
|---|---|---|---|---|
| Neither | 40/77 | 34 | 42/72 | 28 |
| The rule alone | 40/71 | 29 | 42/74 | 30 |
| And voters answer again when they vote | 40/60 | 12 | 39/61 | 5 |

The last run on the fleet lost less time to its hosts than the others, which is worth about 5 ms at p99. The release took 77 and 80 on those machines.

**The rule alone gains nothing at p99.** The longest waits are those of polls that arrive when between a third and two thirds have voted, and such a poll confirms nothing.
So a voter that votes within a round trip of a question answers it again, and the hub reports again, twice at most. That costs a node about 25 of its 640 messages a second.

| Other option | Why not |
|---|---|
| The hub puts the nonces into its next question, as in `6e35260` | Hubs now take turns, and a hub in a region that has not yet seen the seal does not know that a vote is open |
| Keep a confirmed view for later polls | A later poll confirms it by itself, and that keeps each view dated by its own poll |
| Put the view's hash into each tag | It takes a second block of BLAKE3 for every tag. The vote is hashed once for each question instead |

## What did not shorten the poll

With no updates the fleet's scans take 35/41. Under load the poll alone takes about 38/60, since a wave fills both cores of every machine at once. Second hubs cannot help much with a delay that all share.

| On the fleet, one run each | Scans |
|---|---|
| As built | 39/61 |
| Ticks of 7 ms in place of 12 | 39/68 |
| Always one hub a block | 42/71 |
| Reports at 80% of a block | 41/67 |
| Blocks of 38 | 42/70 |

All but the first lost as much time to their hosts as the first two rows above. So no difference between them is beyond the noise.

## The stall of `6e35260`

That commit was left out since one seed in 3,000 stalled, and the seed was not recorded. We built it again and found no stall: in the 8,553 seeds below 9,000 that have at most 16 members, 1,500 with changes of the roster, and 1,500 with rival changes.
The larger seeds were not run. So the cause is still unknown. The commit lacks `af4b8a6`, which mended a stuck round beside it, and it has the standing hubs in which [a scanner could stall for good](hubs.md#hubs-by-turns). Either may explain it.
