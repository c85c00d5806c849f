# One outage of an archive marked a site's next 170 years

**Found by** a model tester, with pools of quarters and of hours.

**How it showed.** After the site had forgotten one bid unseen, every later period of the hourly pool was `partial`.

**Cause.** A lapse has one range of periods for all pools, so it ran from the present hour to the present quarter's number.

**Fix.** Where it ends years past what the pool can have had on sale, it is cut there. That goes by the later of the view's date and the time that the lapse's end has in the site's finest calendar, so one slow clock cuts nothing true.

**Test.** `a_forgotten_bid_in_two_calendars_marks_no_far_future`.

**Left.** The coarser pool is still marked as far as it was on sale, so the tester's script, which wants a period nine days ahead unmarked, still fails. The list would need lapses for each calendar. The finer pool's past is marked too far back, and a pool with no calendar is not cut. All these only mark too much. `known_issue_a_forgotten_bid_in_two_calendars_marks_all_that_was_on_sale` shows it.
