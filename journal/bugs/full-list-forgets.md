# A full list forgets given-back ids, and periods that are still on sale

**Found by** a model tester, in the manual, which states both.

**How it showed.** A site gave a bid back, and then made and gave back 50 others with long ids. A repeat of the first was granted as a new bid.
In a pool with no calendar, a site that bid for each of 40 days in turn got `dropped` for the first.

**Cause.** A site's list has 8 KiB, and a light site's 2. To make room it forgets the ids of bids that hold nothing, and then periods that are over.
With no calendar, selling further and further ahead [looks just like the passing of time](../bids.md#when-is-a-period-over).

**Fix.** None: both are open. Nothing is oversold, but power can stay unsold. The second was listed as a limit, and its test had lost that case.

**Tests.** `full_list_forgets_given_back_bid`, `selling_ahead_drops_open_periods`.
