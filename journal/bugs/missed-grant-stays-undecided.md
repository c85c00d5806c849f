# A grant that an archive missed stayed undecided, with no mark

**Found by** a model tester. 0.5.0 has it too.

**How it showed.** An archive saw a bid as asked, and was away until its site had dropped the period. `kept` was too low, and not `partial`.

**Cause.** A list dates what it has forgotten by its turns, and a grant takes none.

**Fix.** A period is marked if it is dropped while the ledger last saw a bid there undecided.

**Test.** `a_bid_that_was_granted_and_dropped_while_the_ledger_was_away_is_marked`.
