# Grants with receipts made a node close its callers' connections

**Found by** a model tester, among 600 sellers, whose receipts have 1.3 to 3.8 MB.

**How it showed.** A voter reserved a day's 96 periods at once. All were granted, but 69 to 75 calls lost their connection, and a third of the repeats again. The Rust client has one connection, so it lost all 96, and the updates beside them.

**Cause.** Each call that a view decided built its whole answer at once, with its own copy of every site's list. That passed the server's cap on memory, which then closed connections.

**Fix.** A receipt is kept in pieces, of which the lists share the view's memory. Its text is written only as the connection takes it, and in the line in which that connection's views wait.

We did not give receipts a budget of their own. One caller that reads slowly would then hold up every grant.

**Cost.** An answer with a large receipt can wait behind its connection's views.

**Test.** `a_hundred_grants_on_one_view_each_get_a_receipt_of_a_megabyte`.
