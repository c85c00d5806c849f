# One outage of an archive marked a site's next 170 years

**Found by** a model tester, with pools of quarters and of hours.

**How it showed.** After the site had forgotten one bid unseen, every later period of the hourly pool was `partial`.

**Cause.** A lapse has one range of periods for all pools, so it ran from the present hour to the present quarter's number.

**Fix.** Where it ends years past what the pool can have had on sale, it is cut there. That goes by the later of the view's date and the time that the lapse's end has in the site's finest calendar, so one slow clock cuts nothing true.

**Test.** `a_forgotten_bid_in_two_calendars_marks_no_far_future`.

## All that was on sale

The coarser pool was still marked as far as it was on sale, and the finer pool's past too far back.

**Fix.** A list's bytes cannot change, but a reader takes the union of its lapses. So a site now makes one lapse for each group of legs whose periods are near each other, and joins only near ones while it can. Calendars count from 1970, so two whose lengths differ by a tenth are never near. Release 0.5.0 reads these lapses as it reads any.

**Tests.** `a_forgotten_bid_in_two_calendars_marks_no_other_period_that_was_on_sale`, `lapses_in_three_calendars_cover_all_that_was_forgotten_and_nothing_between_them`.

**Cost.** The calendars share the six lapses, so each dates what it has forgotten more coarsely.

**Left.** A list that 0.5.0 wrote, that has over six calendars, or that is down to its last bytes still has one lapse across calendars, which is cut as above. A lapse names no pool, so it marks the same numbers in the site's other pools. All these only mark too much.
