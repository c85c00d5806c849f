# A liar with a stock of seals held a round open for 100 round trips

A model tester found it with the lie `leapfrog`.

**How it showed.** Among four members 100 ms apart, with no other fault, every update and scan took over 9 s.

**Cause.** While the fleet was idle, the liar had 48 cuts of the last round sealed in secret. It showed each to the voter that was still fetching the one before, so no three ballots agreed.

**Fix.** The old cuts that a voter vouches for may have six batches between them, until their seals are dead. Seals of one batch make the same ballot, so the cap of 32 cuts can stay. An advocate's cut does not need that room.
A stock is then at most 9 batches among four members, and 12 among many. Cuts of the current round [have a cap too](idle-memory-growth.md).

**Test.** `a_stock_of_old_seals_holds_no_round_open_for_long`, in `crates/sim/tests/stalls/sieges.rs`.

**Cost.** A late cut may be refused, and its entries then wait for the current round's.

**What is left.** Each batch still costs about two round trips. Liars that had an outage to stock in have 24 more among four members and up to 96 among many, which is over 5 s where a round trip is 100 ms. This was only reckoned.

**Ways not taken.** Waiting before a seal is joined, or between votes: a liar that knows the wait needs fewer seals. Limiting how many seals each peer may bring: correct voters must pass the liar's on.
