# A voter's feeder and its rounds could lock each other for good

**Found by** the full tests, in a change since 0.5.0. One voter of a fleet from the stored data never answered again after a change of the roster. With twenty copies of that test side by side, 10 runs of 93 failed.

**Cause.** The feeder took the tray's reports and the desk's newest roster in one statement, so it still held the tray when it locked the desk. The node locks the desk and then the tray, to tell of a new mark. The debugger showed each thread waiting for the other.

**Fix.** The feeder lets go of the tray first. None of 100 such runs then failed. There is no cost.

**Test.** `test_the_fleet_carries_on` in `tests/releases`, which shows it only by chance. The simulator has one thread, and cannot.
