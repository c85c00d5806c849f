# One liar let a light site that had equivocated go on writing

**Found by** a model tester.

**How it showed.** Every voter had marked the slot. One voter disregarded the proof and cut the site's new entries, and correct voters showed them.

**Cause.** Only cutters left such a site out. Voters did not refuse it, for fear that thousands of keys could each spoil a cut.

**Fix.** A voter refuses the light sites that it had convicted by the first cut that it got in the round. That set is fixed for the round, so no run of new convictions can spoil one cut after another.
A cutter that lacks a proof is shown it, as for a voter. It cuts again once its cut has had a step in which to be sealed.

Refusing from the moment of a conviction was not built, since one key after another could then hold a round up. Nor was refusing from the next round, which lets a value into an idle fleet at any later time.

**Test.** `a_convicted_light_site_gets_no_vouch_except_in_a_round_that_was_under_way`, and with the lie `forget`, `a_liar_that_forgets_a_light_sites_mark_gets_none_of_its_entries_into_a_view`.

**Cost.** A key whose proof has reached over f voters and not the cutter can delay a round by a step and a second cut.
