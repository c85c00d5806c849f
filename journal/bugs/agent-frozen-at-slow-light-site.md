# A restarted agent never opened a slow light site

**Found by** a model tester.

**How it showed.** With a gap of 8 s its telemetry stood still for good.

**Cause.** An opening takes two writes, and had 5 s.

**Fix.** It has ten minutes, as the bridge's has.

**Test.** `test_an_opening_outlasts_a_light_sites_gap`.

**Cost.** None.
