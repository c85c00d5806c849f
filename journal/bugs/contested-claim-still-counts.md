# A claim that was refused as contested still counts

**Found by** a model tester, with the audit's **wide**, and **history** among 28 sites.

**How it showed.** A light site was answered `contested` at the end of its timeout, and other sites' `free` went on counting the claim. That lasted 5 s or more at a site with a gap of 20 s, and 6 s or more in a fleet that was short of processor time.

**Cause.** Not traced. The answer seems to leave before the write that withdraws the claim, which must wait for the site's gap and a round.

**Fix.** None: this is open. It keeps power unsold until the site's next write, and oversells nothing. The audit's `holder` fails on it.
