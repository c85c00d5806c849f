# A liar can write past its rate, or with no good signature

**Found by** reading. Both touch only a liar's own slot, and a first fix for each was built and reverted. The rate stays open. The signature [has since been fixed](../light-signatures.md).

**The rate.** It takes a hostile light site and a lying cutter. In the attempt, each voter counted a site's certified entries by its own clock. Cutters left out a site that was 12 ahead, and voters refused one that was 16 ahead.
That stopped the liar. But a voter that took in 20 rounds at once, as after a pause, then refused a correct site's cut, in a test of the kernel that went with the attempt. A rate in rounds would be the same everywhere, but an idle fleet makes none.

**The signature.** A vouch (R4) or a tag (G6) still proves to a correct voter that the owner wrote the value. What is lost is only that two such values make a void with no proof against their owner, and a void counts at the full rating too.
In the attempt, every voter checked every signature before it vouched, which closed it. In `stillframe-sim measure --fleet --span 3s`, scan p99 then went from 100 to 434 ms, and acknowledgment p99 from 625 to 776 ms. That is worse than the bug.

**Tests.** `known_issue_a_lying_cutter_lets_a_light_site_past_its_rate`, which is expected to fail, and `a_voter_vouches_for_a_light_entry_only_on_its_signature`.
