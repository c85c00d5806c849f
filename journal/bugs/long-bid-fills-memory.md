# A long bid among many sellers filled a node's memory

**Found by** a model tester, with 600 sites that each held one even bid for a month.

**How it showed.** The same bid at a voter took it from 32 to 268 or 323 MiB, where the manual says 128.

**Cause.** A bid's tallies had a row for each seller in each period, and the desk holds two sets of them.

**Fix.** They keep rows only for the bid's own site and for rivals that are undecided. The others are added up as they come.

**Left.** Where hundreds of rivals are undecided on the same month, each still has a row in each period, of about 90 bytes. The plan of who goes first needs their amounts, and would have to read those from the lists.

**Cost.** None.

**Tests.** `a_long_bid_keeps_no_row_for_each_seller`, and `known_issue_a_long_bid_among_many_undecided_rivals_fills_memory` for what is left.
