# Sales that were missed across a disaster or a switch of the wire version summed to 0

**Found by** a model tester.

**How it showed.** The archive was away across either event. Periods that had sold 2,000 and were dropped meanwhile had no row and no mark.

**Cause.** A site dates what it forgets by a count of turns. A disaster sets that back, and the switch clears the record. The ledger trusted it across both.

**Fix.** The count is trusted only if no restart, set-back or time under wire version 8 lies between two views. Otherwise each lapse counts that the earlier view lacks. The time before the first view is an absence like any other.
A disaster can also lose a list whole, with no trace of what the archive missed. So each site is marked in the periods that the fleet itself doubts. The mark is cut to that doubt when it is read, since the operator may name its end only later.

**Test.** `through_outages_and_disasters_too_each_row_is_the_sellers_own_or_is_marked` and `what_was_dropped_unseen_before_a_switch_to_wire_version_9_is_marked`.

**Cost.** After a disaster in a pool with no calendar, every earlier period that a site had not dropped is `partial` for that site, even if it never sold.
