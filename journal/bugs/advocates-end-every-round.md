# Advocates' cuts ended every round, so no wave was cut

**Found by** a model, in a simulated trace of 13 members 600 ms apart, some seconds after full links had cleared. Updates took 6.8 s, where they otherwise take 4.5.

**Cause.** An advocate's cut for the owners that had been passed over was sealed early in the next round. Voters voted for it, which ended that round before its first cutter had cut.
The other owners were so passed over in their turn, and the next advocate did the same for them. Every cut was an advocate's, and every entry waited two rounds for it.

**Fix.** If a quarter of the owners with news have been passed over, the advocate cuts them all. Its cuts are not coded, so it does not do that for a few.

**Gain.** In 24 seeds of `known_issue_very_far_links_stay_slow_after_they_clear`, the longest update fell from 6.8 s to 4.8. That test fails for another cause too, so no test guards this fix.

**Wrong guess.** We took the cuts for ordinary ones whose probe had left entries out, and had the cutter prefer older entries. That changed no figure.
