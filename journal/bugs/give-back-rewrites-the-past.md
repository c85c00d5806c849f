# A give-back lowered periods that were over, and `[]` gave a whole bid back

**Found by** a model tester.

**How it showed.** Capping a bid at noon rewrote the morning's ledger, as far as the list still had it. The body `[]` gave all of a bid back, and `[1]` kept 1.

**Cause.** The desk lowered every period that it listed. The parser read an array as the fields in their order.

**Fix.** A give-back leaves periods that are over by the calendar. `legs` may name the last of those, since a dispatcher closes a period as it ends. A body must be an object.
The first fix also spared the past of a bid that a crash had left undecided. A second model tester showed that the ledger then took that for sold, so such a bid is lowered throughout.

**Test.** `no_give_back_rewrites_a_period_that_is_over`, `a_bid_that_was_never_granted_keeps_no_past`, `a_body_that_is_no_object_is_refused`.

**Cost.** A program that gives back a period long after its end no longer changes the ledger. A site whose clock is far ahead frees nothing, and the answer shows that.
