# `verify` rejected true ledgers across a disaster

**Found by** model testers: the first case by reading, and the second by an operator's random steps under bids. 0.5.0 passes the second.

**How it showed.** An id was used again as its period's first change after a disaster. Or an undecided claim was merged, and a disaster brought it back.

**Cause.** The proofs lacked a view. In the first case none lay between the disaster and the new bid, so that seemed to be the old one, restored. In the second, an undecided claim's proof moved to each later view, so none showed it before its merging.

**Fix.** The view just before a second use of an id is a proof. A claim that its site will not withdraw keeps its first proof while its amount stays, as does one whose later view has no amount for the period.

**Tests.** `an_id_that_is_used_again_just_after_a_disaster_has_proofs`, `an_undecided_bid_that_was_merged_before_a_disaster_brought_it_back_has_proofs`.

**Cost.** One more proof in each case.
