# Sites dropped periods that were open for sale

**Found by** a model tester. Bidding at noon for tomorrow closed 44 of today's last 48 periods. Bids out of order dropped open periods before past ones, and 96 refused bids dropped all that a light site had sold.

**Cause.** Periods left in the order of their first claims, only 100 were listed, and room was made before a claim was judged.

**Fix.** A grant keeps `periods` periods up to its own and all later ones, and the default is 200. It also leaves a twentieth of the bytes spare, in which undecided claims take turns. [A later fix](full-list-refuses-a-burst.md) lets more of them in.

Dropping the lowest period alone would let a fast clock fill the list for good. So when bytes are short, periods over 400 steps ahead go first. The step is the greatest common divisor of the distances, since fleets may count in seconds.

**Tests.** Those of `crates/reserve/tests/search/lists.rs`, with a week of bids in any order.

**Cost.** A busy site's entries carry about 3.6 KB of claims in place of 1.8, and receipts double too.
