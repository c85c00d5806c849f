# Each reservation cost the slots times the retirements

**Found by** a model tester. After 8,000 retirements a call took over 500 ms, and held up updates.

**Cause.** A site's highest rating was found by a walk through all doubts, for every slot.

**Fix.** A pool keeps the highest ratings as the roster changes. A call passes over the slots and the doubts a few times, and never over their product.

**Tests.** `a_sites_highest_rating_is_known_without_a_walk_through_the_doubts`.
