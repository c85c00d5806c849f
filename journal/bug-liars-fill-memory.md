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

**Not bounded in sum,** by reading: pleas (two values for each liar's slot), answers to an inquiry while a node catches up (64 bytes a slot for each liar), and offered cuts.
