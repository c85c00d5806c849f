# Abandoned scans jammed a thin guest again

**Found by** a model tester.

**How it showed.** On 100 kbit/s, three whole scans timed out, some 15 s apart. Scans of one slot then failed for 3, 17, and 41 to 55 s.

**Cause.** Each view that is given up [earns the next a longer grace](large-scan-jams-thin-guest.md), for a client that may ask again. It got that grace even while other scans waited behind it.

**Fix.** While another scan or a watch waits, the grace is 2 s.

**Test.** `no_view_gets_longer_while_another_scan_waits_behind_it`.

**Cost.** Beside a program that scans or watches all the time, a scan that outlasts its timeout is served only if it is repeated within 2 s, or given a longer timeout.
