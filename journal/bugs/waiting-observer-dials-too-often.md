# An observer that waits to be admitted dials too often

**Found by** a model tester, who counted 44 dials a minute while a client scanned now and then. That would be 3 GB a month.

**How it showed** when we tried it again. In its first minute an observer dialled 31 to 43 times, and a light site 22 or 23. Both then slowed down, with or without scans, among 4, 7 or 13 voters.
In the second minute the observer dialled 12 to 18 times, and a light site 9 or 10. We did not find the case in which the 44 last.

**Cause.** Not traced. Both pause once more than f voters have disowned them. An observer dials as a follower does, and made two dials after each pause, or four at a round trip of 400 ms. A light site made one.

**Fix.** None: this is open.

**Test.** `waiting_observer_dials_too_often` counts the dials of both side by side, after their first burst: 16 to 20 against 8.
