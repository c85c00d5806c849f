# A claim that was refused as contested still counts

**Found by** a model tester, with the audit's **wide**, and **history** among 28 sites.

**How it showed.** A light site was answered `contested` at the end of its timeout, and other sites' `free` went on counting the claim. That lasted 5 s or more at a site with a gap of 20 s, and 6 s or more in a fleet that was short of processor time.

**Cause.** A claim steps back before it is refused, so that its amount is free by the time its caller hears. But it waits for rivals that cannot be quicker for up to 98% of its timeout, and is then refused with no time for that. The write that withdraws it must wait for the site's gap and a round.

**Fix.** It always steps back first, so a refusal means that the amount is free. If that write is not saved in time, the call gets 504, which says that the claim is not granted and may count.
Stepping back earlier cannot help where the site's own gap is longer than the timeout.

**Test.** `a_claim_is_not_called_refused_while_a_light_sites_gap_keeps_it_counting`.

**Cost.** Those calls time out where they were refused. The amount is free no sooner.
