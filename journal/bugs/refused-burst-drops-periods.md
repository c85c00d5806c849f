# A burst of refused bids closed open periods

**Found by** a model tester.

**How it showed.** A light site with a nearly full list lost up to 53 open periods to bids that were all refused.

**Cause.** To make room for undecided claims, the site sets periods aside and joins their spans. It put the pages back, but the spans still covered the unclaimed periods between them.

**Fix.** The shelf remembers the spans too, and parts them again. A period that has lost its page meanwhile stays covered. If a grant has changed the spans since, they stay joined.

**Test.** `periods_between_those_that_were_set_aside_are_open_again`

**Cost.** None.
