# After a disaster, `bids` offered what had been given back

**Found by** a model tester.

**How it showed.** A restart lost a give-back. `bids` called the older remainder `kept` in a period that was `lost`, and the agent sold it beside a rival's grant: 1,200 of 1,000. A light site that ran through the restart said `granted` of a bid that it had given back in full.

**Cause.** There was a second way to leave to sell. `Desk::granted` went by a bid's stage alone, with no look at the doubts, and a light site's desk never saw the scan of `bids`.

**Fix.** [One rule](../what-a-site-may-sell.md) gives that leave. It is never saved, so each process must see for itself that a remainder has room, and the list checks the doubts of its own scan.

**Test.** `what_was_kept_is_not_for_sale_after_a_disaster`.

**Cost.** After a restart, a remainder is `unsure` until its bid is repeated, as the manual always said.
