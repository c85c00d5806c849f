# Abandoned scans jammed a thin guest again

**Found by** a model tester.

**How it showed.** On 100 kbit/s, three whole scans timed out, some 15 s apart. Scans of one slot then failed for 3, 17, and 41 to 55 s.

**Cause.** Each view that is given up [earns the next a longer grace](large-scan-jams-thin-guest.md), for a client that may ask again. It got that grace even while other scans waited behind it.

**Fix.** While another scan or a watch waits, the grace is at most 8 s.

**Wrong at first.** It was 2 s. A model tester showed that a whole scan which was repeated after pauses of 3 s was then never served beside an agent.

**Test.** `a_view_gets_little_longer_while_another_scan_waits_behind_it`.

**Cost.** Other scans can still fail for about 9 s after each abandoned one. Beside a program that scans or watches all the time, a scan that outlasts its timeout is served only if it is repeated within 8 s, or given a longer timeout.
