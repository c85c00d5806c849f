# A test expected stale scans under one promise, and got them under another

**Found by** CI. `a_failing_history_is_kept_though_no_one_asked` looked for P1 in the report on a mock store with one stale node. All five of that node's scans were reported under P2.

**Cause.** The checker named only the furthest operation that a scan has missed. By chance that was another node's scan each time, and not an update. The verdict was right.

**Fix.** A scan that misses an acknowledged update is always reported under P1. A first fix drove only the stale node. It left `stale_scans_are_caught_unless_their_node_is_a_known_liar` open to the same chance, and is undone.

**Cost.** A scan that breaks both P1 and P2 or P4 is counted only under P1. No verdict changes.

**Test.** `p1_a_missed_update_is_named_although_a_scan_has_shown_it_since`.
