# A liar with a stock of seals held a round open for 100 round trips

A model tester found it with the lie `leapfrog`.

**How it showed.** Among four members 100 ms apart, with no other fault, every update and scan took over 9 s.

**Cause.** While the fleet was idle, the liar had 48 cuts of the last round sealed in secret. It showed each to the voter that was still fetching the one before, so no three ballots agreed.

**Fix.** The old cuts that a voter vouches for may have six batches between them, until their seals are dead. Seals of one batch make the same ballot, so the cap of 32 cuts can stay. An advocate's cut does not need that room.
A stock is then at most 9 batches among four members, and 12 among many. Cuts of the current round [have a cap too](idle-memory-growth.md).

**Test.** `a_stock_of_old_seals_holds_no_round_open_for_long`, in `crates/sim/tests/stalls/sieges.rs`.

**Cost.** A late cut may be refused, and its entries then wait for the current round's.

**A stock from an outage.** While the other three could not reach each other, the liar had 22 cuts of the current round sealed. Those held it open for 4.6 s at round trips of 100 ms, and 7.2 s at 150.
That is **still open** (`known_issue_seals_from_an_outage_hold_a_round_open`). Among many members the stock can be 96, which was only reckoned.

**An attempt that was taken out.** A voter was spent for any one cutter after a quarter of a round's vouches ("Cap the bytes of old batches, and try a cap on one cutter's vouches"). The stock was then 6, and the wait 2.1 s at 150 ms, but still 7.8 s at 500.
It is no cure from 13 members on, where four liars can use all the vouches. Ten fault tests also have one liar stand for many, and no longer reached their cases. They would need larger fleets first.

**Ways not taken.** Waiting before a seal is joined, or between votes: a liar that knows the wait needs fewer seals. Limiting how many seals each peer may bring: correct voters must pass the liar's on.

## An arbiter, which was taken out

Once a voter had joined two seals after voting, the members took terms of two steps as **arbiter**. All sent it their seals, and it then showed them to all. Nobody joined a seal that neither the arbiter nor f+1 peers had shown.
The commit is "Try an arbiter for split rounds, and a filter of a crowd's SYNs". These are the longest operations among four, from `ARBITER_STEPS=1 scripts/test times_of_a_stock`, in seconds.

| Round trip | No arbiter | All agree on it | Each takes another member for it |
|---|---|---|---|
| 150 ms | 7.2 | 2.9 | 4.2 |
| 300 ms | 14.6 | 6.2 | 9.0 |
| 500 ms | 24.6 | 11.0 | 15.2 |

So it more than halves the wait, but is no cure from 300 ms on. Terms of four or six steps were no better. `one_liar_leaves_220_seals_in_most_locks` also failed, since its voters no longer joined the liar's seals.
Members share no clock, and a liar chooses when each begins to count. No lie was aimed at that, and it could make a round longer than before. A cure on these lines needs terms that a quorum agrees on, and so a new message.
