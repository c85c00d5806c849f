# Grants with receipts made a node close its callers' connections

**Found by** a model tester, among 600 sellers, whose receipts have 1.3 to 3.8 MB.

**How it showed.** A voter reserved a day's 96 periods at once. All were granted, but 69 to 75 calls lost their connection, and a third of the repeats again. The Rust client has one connection, so it lost all 96, and the updates beside them.

**Cause.** Each call that a view decided built its whole answer at once, with its own copy of every site's list. That passed the server's cap on memory, which then closed connections.

**Fix.** A receipt is kept in pieces, of which the lists share the view's memory. Its text is written only as the connection takes it, and in the line in which that connection's views wait.

At first the receipts that a node keeps for repeats were such pieces too. A model tester found that a few bytes of a site's entry then kept its whole value: among values of 60 KB, a voter passed 256 MiB in 950 grants. Those are copies again, and an answer is charged for the view that it shares.
The line sends the newest first, so a stream of scans could have starved a grant's answer. The oldest answer that tells of an effect now has every other turn.

We did not give receipts a budget of their own. One caller that reads slowly would then hold up every grant.

**Cost.** An answer with a large receipt can wait behind its connection's views.

**Tests.** `a_hundred_grants_on_one_view_each_get_a_receipt_of_a_megabyte`, `a_receipt_that_is_kept_holds_no_value_in_memory` and `newer_scans_starve_no_answer_that_tells_of_an_effect`.
