# A site that left 0.3.0 early, and went back, stalled the upgrade

**Found by** a model tester.

**How it showed.** One of four sites switched before the others, and went back to 0.3.0 on an empty disk, which the manual does not offer. At the real switch another site was down, and the other three did not serve.

**Cause.** A node noted at its start that its log was converted. So `open_log` took any later log of the old format for a restored copy, and the site counted among the f.

**Fix.** It notes that at its first write, before anything rests on the write. Until then the old log lacks nothing, and a site that has switched alone never gets so far.

**Test.** `a_site_that_switched_alone_and_went_back_counts_when_the_fleet_switches`.

**Cost.** Until that write, a restored backup of 0.3.0 is believed, as it is before the switch. A note that 0.4.0 has made stays.
