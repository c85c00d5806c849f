# A restored site with the current file served an earlier roster

**Found by** a model tester, on real processes.

**How it showed.** Four founders grew to 13. After a blackout three were restored whole. The fourth was restored and given a member's current `roster.toml`, as the
runbook says. It answered a stale scan of roster 0, and acknowledged an update that the fleet never showed.

**Cause.** The current file looked the same as one that was never submitted. So the node only doubted (H6), and its doubt ended once the old roster had answered a scan.

**Fix.** A file carries a certificate of the newest roster that is known to be in force. Nodes add it to their own file, and `submit` and `withdraw` to the operator's.
A node whose disk is behind enters that roster before it meets anyone, and shows the certificate to the old quorum, which then stops too. A file whose certificate does
not prove one of its own rosters is refused.

**Tests.** `an_old_disk_with_the_current_file_joins_no_quorum_of_an_earlier_roster` and `a_file_with_a_rivals_certificate_is_refused`.

**Cost.** `submit` writes the file. Two current files may differ in that one line, so three checks that compared bytes now leave its value out. Earlier releases cannot
read a file that has it. Reading one takes a pairing.

**Not done.** A plain mark in place of the certificate. Files would stay equal byte for byte, but a node could neither check it nor show it to others.
