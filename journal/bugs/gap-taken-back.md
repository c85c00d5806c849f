# The archive took back a gap that it had shown

**Fixed. Found by** `a_paused_node_and_a_fleet_with_no_quorum_leave_gaps_that_series_show`, when the fleet came back within 640 ms of the archive's notice.

**Cause.** A scan that waited through the outage confirmed the last view as of its own beginning, which ended the gap there. The next view came within the silence that the archive tolerates, so the rest of the outage had no gap.

**Fix.** A scan that began before a silence was noticed confirms nothing. In an idle fleet, a gap can now last one scan longer.

**Test.** `a_scan_that_waited_through_a_gap_does_not_take_it_back`
