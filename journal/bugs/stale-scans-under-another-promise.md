# A test expected stale scans under one promise, and got them under another

**Found by** CI. `a_failing_history_is_kept_though_no_one_asked` looked for P1 in the report on a mock store with one stale node. All five of that node's scans were reported under P2.

**Cause.** The checker names only the furthest operation that a scan has missed. By chance that was another node's scan each time, and not an update. The verdict was right.

**Fix.** The test drives only the stale node, whose scans can then miss only updates. Its assertions are the same.

**Cost.** None.

**Left.** `stale_scans_are_caught_unless_their_node_is_a_known_liar` needs all four nodes, and could fail in that way if all of its 20 stale scans did. That has not been seen.
