# Dropped periods filled a site's room for good

**Found by** a model tester. With periods in seconds, a light site in 16 pools refused every claim after 197 grants.

**Cause.** Such periods never touch, so each pool kept 16 spans, and nothing joined them to make room.

**Fix.** When bytes are short, gaps of a repeated width below all listed periods close before a period is dropped. Other such gaps close last. A pool keeps two spans, so a light site still cannot sell in more than about 80 pools.

**Tests.** `spans_of_dropped_periods_never_fill_the_room`.

**Cost.** A number inside a closed gap counts as a dropped period.
