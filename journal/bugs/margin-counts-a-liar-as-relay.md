# The margin counted a proven liar as a relay

**Found by** a model tester, by reading. A model then ran it.

**How it showed.** Two public sites carried eleven hidden ones. With a proof against one of the two, the margin stayed at 1.

**Cause.** The count of voters left out those that had equivocated, and the count of relays did not.

**Fix.** Both do.

**Test.** `a_public_site_that_has_equivocated_counts_as_no_relay` fails without the fix.

**Cost.** None.
