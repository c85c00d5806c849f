# Retiring a dead site freed power that it had sold

**Found by** a model tester. Site 3 sold 600 kW for one period and 100 kW for the next, died, and was retired. Two others then sold 1,000 kW more for the first period.

**Cause.** `Fleet.fits` counted a retired slot only in the period that its claim names, so that a retired liar would not hold 600 kW back for good. But a claim
also stands for up to 600 kW in the period before. A void or invalid slot counted as nothing at once. A test asserted that rule.

**Fix.** A retired slot counts like any other up to the horizon at which the agent first saw it retired, which is the last period that it can have sold. Beyond that, its
claim counts only in its own period and the two before. That second rule needs no clock, so it also holds for an agent that saw the retirement in 1970.

**Tests.** `test_a_retired_site_counts_in_every_period_that_it_can_have_sold` and `test_a_retired_site_counts_although_every_clock_was_wrong`. They replace
`test_a_retired_site_counts_only_in_its_last_period`.

**A bug of the first fix.** An agent keeps no disk, so each start counted every retired liar for three more periods, and two of them stopped the site. A second model tester found that.
The report now notes how many retirements the site has seen, and their horizon (`test_a_restarted_agent_knows_how_long_ago_a_liar_was_retired`).

**Cost.** At a new site, and at one whose agent was off during a retirement, each retired slot that is void, invalid or dated far ahead holds back 600 kW for three periods.

**Dropped.** Dating the retirement by the first bid after it needs no clock, but holds power back at a site that bids long afterwards. The second rule alone
frees what a site had sold before a thief or a fast clock overwrote its claim.
