# Advocates' cuts ended every round, so no wave was cut

**Found by** a model, in a simulated trace of 13 members 600 ms apart, some seconds after full links had cleared. Updates took 6.8 s, where they otherwise take 4.5.

**Cause.** An advocate's cut for the owners that had been passed over was sealed early in the next round. Voters voted for it, which ended that round before its first cutter had cut.
The other owners were so passed over in their turn, and the next advocate did the same for them. Every cut was an advocate's, and every entry waited two rounds for it.

**Fix.** If a quarter of the owners with news have been passed over, the advocate cuts them all. Its cuts are not coded, so it does not do that for a few.

**Gain.** In 24 seeds of `known_issue_very_far_links_stay_slow_after_they_clear`, the longest update fell from 6.8 s to 4.8. That test fails for another cause too, so no test guards this fix.

**Wrong guess.** We took the cuts for ordinary ones whose probe had left entries out, and had the cutter prefer older entries. That changed no figure.

## Again, in a large fleet on full processors

**Found by** `a_large_crowded_fleet_meets_the_timeout_when_its_load_begins`, when [the polls' new beat](../quicker-polls.md) shifted its timing. An update took 6.1 s, and every entry missed its round. We suspected the backup polls, but it failed without them too.

**Cause.** There a first cutter waits for the new wave. The last advocate's seal came sooner and ended the round, so from the third round of the load on, every cut was an advocate's.

**Fix.** While a large fleet's processors are full, or its load is beginning, an advocate leaves every owner a round more. A censored owner then waits that round too.

| The test's longest update, in seconds | Seed 0 | 1 | 2 | 3 | 7 |
|---|---|---|---|---|---|
| Before | 4.5 | 3.4 | 3.1 | 6.1 | 5.0 |
| **A round more, kept** | 3.3 | 3.3 | 2.7 | 3.2 | 3.6 |
| The first cutter cuts at once if half are passed over | 6.3 | 3.4 | 3.3 | 3.7 | 4.7 |
| Pressed voters hold their vote on any old seals while there is news | 3.2 | 3.1 | 3.1 | 3.2 | 3.0 |

The last did a little better, but changes when voters vote, and was not run through the fault tests.

Seed 0 of `known_issue_takes_are_slow_in_a_large_crowded_fleet` went from 3.53 s to 3.48, just within its limit. Seeds 1 to 3 still take 3.7 to 4.0, so that test now runs all four.
