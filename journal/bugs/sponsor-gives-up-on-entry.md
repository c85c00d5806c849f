# A sponsor gave up on a thin voter's entry too soon

**Found by** [runs of 600 voters](../thin-voters.md#the-second-attempt), in which those on 3 Mbit/s failed up to 0.8% of their updates.

**Cause.** A sponsor waited only 1 s for the entry to be certified. If that was too short, the update needed a further view.

**Fix.** If a quorum has answered the poll, it waits longer by as much as that voter's last view took, and by 1 s at most.

**Test.** `an_entry_that_is_slow_to_be_certified_costs_it_no_more_than_a_further_view` slows the rounds by syncs of 450 ms. The median call fell from 5.9 to 4.5 s, and the longest from 14.1 to 6.1. With syncs of 250 to 350 ms, neither moved by over 0.1 s.

**Cost.** A scan that shares that poll waits up to 1 s longer.

**Left.** The fix was not run among 600.
