# Other sites' clocks pushed a sale out of a report

**Found by** a model tester, on real nodes. A site sold 600 kW and booted in 1970. The fleet's time then fell five times, and 1,600 of 1,000 kW were sold once the clocks were set.
One blackout of 13 sites was enough, with no liar. So was one liar among four, beside a second slow clock.

**Cause.** Each fall replaced the claim with a stand-in, and shelved the last one. The shelf kept four. So safety rested on a bounded list that others could fill. Failed bids filled it too.

**Fix.** Only elapsed time ends a claim. One that leaves the shelf within three periods is joined into a single span, the report's `overflow`, which counts from the earliest such claim to the latest.
Whatever the clocks said, a real sale is over three periods after it was made, so the span ends then. The shelf also keeps just one claim for each period.

| Option | Why not |
|---|---|
| Mark stand-ins, and replace them in place | A stand-in can hold a sale: it is all that covers one after a thief has overwritten the claim. And five misdated sales would still empty the shelf |
| A longer shelf | A liar can state a new time at every scan |
| Join the nearest two claims, for good | A thief's dates would join with true ones, and stop the site for years |
| Never let the fleet's time fall | One fast moment would stop a site until that date, and an agent that restarts forgets it |

These were ruled out by argument, and not built.

**The same mistake elsewhere.** A retired slot counted in full up to the lowest horizon at which it had been seen retired. One boot in 1970, before or after, freed what a retired liar had sold.
Keeping the first horizon mends only the later boot. It now counts for three periods of elapsed time, as a new key and a disaster do, and the rule that read its claim after that is gone.
Three tests of retired sites had moved only the date, and now control the elapsed time too.

**Tests.** `test_a_sale_outlasts_a_fleets_time_that_falls_again_and_again`, `test_a_sale_outlasts_any_number_of_misdated_ones` and `test_no_date_frees_what_a_retired_liar_may_have_sold` fail without the fix.
`test_a_thiefs_shelf_stops_a_site_for_three_periods_only` shows that a span ends.

**Cost.** None while clocks are right, since a claim then leaves the shelf after its period. A span that covers the present keeps 600 kW from sale for three periods.
A retirement can hold its 600 kW back for up to a period longer than it did. Agents of 0.3.0 ignore `overflow`.
