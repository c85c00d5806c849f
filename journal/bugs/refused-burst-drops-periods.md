# A burst of refused bids closed open periods

**Found by** a model tester.

**How it showed.** A light site with a nearly full list lost up to 53 open periods to bids that were all refused.

**Cause.** To make room for undecided claims, the site sets periods aside and joins their spans. It put the pages back, but the spans still covered the unclaimed periods between them.

**Fix.** The shelf remembers the spans too, and parts them again. A period that has lost its page meanwhile stays covered. If a grant has changed the spans since, they stay joined.

**Test.** `periods_between_those_that_were_set_aside_are_open_again`

**Cost.** None.

**That was incomplete,** as another model tester found. Refused bids still dropped five sold periods, since the last pages did not fit beside spans that were about to go. They also merged 106 grants without ids for good. A page now returns if it fits once the spans are parted, and merged claims wait on the shelf too (`all_returns_that_was_dropped_or_merged_for_claims_that_are_refused`).

A site that was never idle also kept what could not return, and calls for those periods waited. It now gives that up as soon as grants have taken the room (`a_busy_site_gives_up_what_grants_have_left_no_room_for`).
