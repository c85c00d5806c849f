# A light site went on refusing by a gap that had been cut

**Found by** a model tester. Updates got 429 for 58 s after a gap of 200 ms came into force.

**Cause.** An idle site had not heard of the change, and refused without asking.

**Fix.** It scans before it refuses, as for a value's size.

**Tests.** `test_an_idle_light_site_learns_that_its_gap_was_cut`.

**Cost.** A 429 takes a scan.
