# A full list forgets given-back ids, and periods that are still on sale

**Found by** a model tester, in the manual, which states both.

**How it showed.** A site gave a bid back, and then made and gave back 50 others with long ids. A repeat of the first was granted as a new bid.
In a pool with no calendar, a site that bid for each of 40 days in turn got `dropped` for the first.

**Cause.** A site's list has 8 KiB, and a light site's 2. To make room it forgets the ids of bids that hold nothing, and then periods that are over.
With no calendar, selling further and further ahead [looks just like the passing of time](../bids.md#when-is-a-period-over).

**Fix.** The first is [fixed while the folder lasts](full-list-forgets-ids.md), and the second is open. Nothing is oversold, but power can stay unsold. The second was listed as a limit, and its test had lost that case.
With no calendar, a reservation that finds no room also merges those of earlier periods that may be open, which then cannot be given back. That is open too: refusing it would stop a site that reserves each next period many times.

**Tests.** `full_list_forgets_given_back_bid`, `selling_ahead_drops_open_periods`, `known_issue_a_full_list_merges_a_reservation_for_an_open_period`.

## Refusing instead

The commit "Try refusing at a full list, where no calendar says that a period is over" dropped and merged nothing for a new claim in such a pool. Every seller then stopped for good once its list was full, and 21 of the 42 tests of lists that were run failed.
A site that holds two days and revises them was refused within a week, and so was a home that reserves each next period. It was reverted.

No finer rule can do better. The first 40 calls of `selling_ahead_drops_open_periods` are the very calls of a site that sells one day each day, and only a calendar says how much time a period stands for.
