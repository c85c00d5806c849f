# Liars could fill a large fleet's memory

**Found by** a model, by reading. Each peer and each slot had a bounded place, but nothing bounded their sum.

| What liars fill | Before | Now | Test |
|---|---|---|---|
| Requests that wait: 8 a peer, of 48 bytes a slot | 510 MB among 2,000, by arithmetic | Under 20 MiB | `liars_among_two_thousand_hold_little_and_leave_a_correct_peer_its_share` |
| The pool: 512 KiB a slot | 52 MB among 100, measured | Under 24 MiB | `no_flood_makes_a_node_grow` |

The reading had counted only the liars' own slots in the pool. A lying relay can fill those of its whole row too, since a pushed entry's signature is not checked until it is used.

**Fix.** Both have a total. Below it nothing changes. Above it each place shrinks to a share that liars cannot take: 256 named entries for a peer, and for a slot its newest entry or an even part of 4 MiB.
So the pool holds at most 20 MiB and one largest value a slot: 58 MiB among 600, and 145 among 2,000 if every one of a node's neighbours lies.

**Cost.** Where over 64 owners all write the largest values, a node that is behind may fetch an entry that it would have kept.

## Five more sums

One node that has just started is sent the most that f liars may, of one kind at a time. The figures are the MiB that it then holds, as `no_flood_makes_a_node_grow` weighs them, before and after.

| What liars fill | Among 600 | Among 2,000 | The cap |
|---|---|---|---|
| Pleas, with the pool that they also enter | 25, 21 | 84, 50 | 8 MiB. Those whose runs are furthest off go, and their owners plead again |
| Answers to an inquiry | 7.4, 0.0 | 82, 0.1 | One that names 64 more seals than the node holds is kept without them, and its member is asked again |
| The slots and seqs of offered cuts | 8.1, 3.9 | 201, 4.1 | 4 MiB. The longest go, and their batches are asked for |
| Unchecked proofs | 15, 5.2 | 50, 7.6 | A peer's place is its share of 4,096, and at least 16 |
| Forged entries from every source | 36, 16 | 123, 16 | Once the pool is full, a large entry's signature is checked at once |

Pinned and recent snapshots now have 16 MiB each, but at least two and one of them are kept. `pinned_and_recent_snapshots_have_a_cap_in_bytes` weighs a node whose views have 4 MiB: 32 MiB, and 56 without the cap.

## A forged cut

The sums below counted only the liars' own slots in a cut. But a voter checked no signature of what it fetched for one, so a single lying cutter could supply the largest value for every slot.
`no_flood_makes_a_node_grow` weighed 38 MiB for one such cut among 600, and 125 MiB among 2,000. Now, once 2 MiB have been fetched for a cut that has no seal, each further entry needs its owner's signature. The test weighs under 3 MiB at both sizes.
A correct member that has missed a whole wave of large values pays one check for each.

## The bound

A calm node of 600 has 56 MiB, as measured on the fleet, and one of 2,000 is taken to have 100. Each kind above so leaves a node within 128 and 256 MiB, and so do all five with the waiting requests: they add about 65 and 105.
Two kinds of lie are **not** within that bound, by arithmetic.

- **Liars' values in batches and views.** If all f fill their slots, one batch or view has 13 or 43 MiB. A node may gather four cuts, keep three that it vouched for and four that are done, and hold three older snapshots, besides the seals of the live rounds.
  Relays hold large values to their turns, but a lying cutter supplies its own. Bounding this needs a limit on the bytes of a cut.
- **The transport's buffers,** if all are filled at once: 32 MiB of queues, 32 of inboxes, and about 200 KiB for each liar between threads and in split datagrams. That is 100 and 190 MiB.

Holding a cut's large values to their turns would not be enough. Values of up to 16 KiB need no turn, and f of those in each of eleven batches are 34 MiB among 600 and 114 among 2,000, before any seal.
A limit that is low enough would also bind correct cutters, when a whole fleet's values grow at once. The transport's queues are what lets a slow link fall behind without loss. So neither was tried.

## Stocks of seals, with a real lie

A model then ran the first kind in the simulator, with the lie `stockpile`: f liars sign the largest values for each other, have batch after batch sealed in secret, and show one voter them all. The figures are the MiB that this voter's core then holds.

| Fleet | Before | Now |
|---|---|---|
| 100, idle | 12 | 8 |
| 250, idle | 31 | 10 |
| 600, idle | 76, which with a calm node's 56 is over the 128 | 13 |
| 100, with the correct members cut off from each other for two minutes | 97 | The same |

**Fix.** A voter takes no further batch of an earlier round once those that it has vouched for hold 8 MiB (`a_stock_of_old_seals_has_a_cap_in_bytes`). Liars that ask different voters for each batch can still stock about twice the last column.

**Cost.** Where one wave has over 8 MiB, only one late cut in four rounds is vouched for. The entries of any other wait for the current round's cut.

## A stock from an outage

During an outage liars could keep a round open, and have 48 to 96 of its cuts sealed: 97 MiB among 100, and by arithmetic over 600 among 600.

**Fix.** A slot's first value in a round is free. A voter is spent for any cut that would bring the further values of such slots above 4 MiB. Correct rivals cut the same entries, so a wave of any size costs nothing.
A cutter that hears of a spent voter now cuts bare after 24 steps in a fleet of any size. That wait doubles with each round in a row that it empties, up to the 72 steps of before, so a liar cannot empty every round of a slow fleet.

**Tests.** `a_stock_of_seals_from_an_outage_has_a_cap_in_bytes` weighs under 11 MiB among 100, where it weighed 97. `voters_that_such_a_stock_has_spent_serve_again_after_the_outage` heals the fleet.

**Cost.** A voter lists the entries that it has vouched for in a round. Liars that cut first with the largest values can make that round end empty.

## Still open

The cap is for each round, and a seal is kept for four. When 199 members write the largest values in every round, a node's core holds 76 MiB, which with a calm node's 56 is over the 128
(`known_issue_the_largest_values_of_several_rounds_fill_memory`). Correct sites may write just the same, so voters cannot refuse it. The transport's buffers are as before, and were not run. One cure was worked through and not built:

- **Dropping the values that a higher or a rival entry has passed.** A renewal needs a seal's whole batch (R9), so that changes the kernel's rules.
