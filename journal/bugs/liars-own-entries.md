# A liar can write past its rate, or with no good signature

**Found by** reading. Both stay open, and touch only a liar's own slot. The options were weighed, and not built.

**The rate.** It takes a hostile light site and a lying cutter. Each voter would count the rate by its own clock, so a hostile site could time an entry to pass at a correct cutter and fail at others.
Thousands of such keys would then spoil every correct cut, with no lying voter at all. A rate in rounds would be the same everywhere, but an idle fleet makes none.

**The signature.** A vouch (R4) or a tag (G6) still proves to a correct voter that the owner wrote the value. Checking every signature at every voter would close it, for n checks a round in place of a few.
That is the cost which those two rules exist to avoid. What is lost is only that two such values make a void with no proof against their owner, and a void counts at the full rating too.

**Tests.** `known_issue_a_lying_cutter_lets_a_light_site_past_its_rate` and `known_issue_a_liars_own_entry_needs_no_good_signature`, which are expected to fail.
