# An observer that waits to be admitted dials too often

**Found by** a model tester, who counted 44 dials a minute while a client scanned now and then. That would be 3 GB a month.

**How it showed** when we tried it again. In its first minute an observer dialled 31 to 43 times, and a light site 22 or 23. Both then slowed down, with or without scans, among 4, 7 or 13 voters.
In the second minute the observer dialled 12 to 18 times, and a light site 9 or 10. We did not find the case in which the 44 last.

**Cause.** Both pause once more than f voters have disowned them, but only a refusal began the pause. An observer searches as a follower does, so it dialled further voters while its first handshake was under way.

**Fix.** Such a guest waits after each dial too, for its pause or 2 s at most.

**Measured again** over minutes on end, with no delay on the lines. These are the dials of each minute:

| Fleet | Observer | Light site |
|---|---|---|
| 0.5.0, four voters, a scan every 15 s or so | 37, 17, 11, 13 | 23, 9, 7, 6 |
| After the fix | 28, 11, 8, 10, 7, 5, 7, 6 | 23, 9, 7, 6, 5, 5, 4, 4 |
| The same with ten voters, and scans one after another | 28, 12, 9, 7 | 25, 9, 7, 6 |

**Cost.** Once it has been admitted, each dead voter that it tries first costs it up to 2 s.

**Test.** `a_disowned_guest_dials_one_voter_after_each_pause`. `waiting_observer_dials_too_often` counts the dials of both side by side on real processes, where they were 16 to 20 against 8.
