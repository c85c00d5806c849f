# A claim that was refused as contested still counts

**Found by** a model tester, with the audit's **wide**, and **history** among 28 sites.

**How it showed.** A light site was answered `contested` at the end of its timeout, and other sites' `free` went on counting the claim. That lasted 5 s or more at a site with a gap of 20 s, and 6 s or more in a fleet that was short of processor time.

**Cause.** A claim steps back before it is refused, so that its amount is free by the time its caller hears. But it waits for rivals that cannot be quicker for up to 98% of its timeout, and is then refused with no time for that. The write that withdraws it must wait for the site's gap and a round.

**Fix.** None: this is open. A 504 in place of the refusal would free nothing sooner, and would hide that the claim was never granted. Stepping back earlier cannot help where the site's own gap is longer than the timeout. It keeps power unsold until the next write, and oversells nothing. The audit's `holder` fails on it.

**Test.** `known_issue_a_claim_that_is_refused_within_a_light_sites_gap_still_counts` is expected to fail.
