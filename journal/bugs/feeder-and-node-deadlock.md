# A voter's feeder and its rounds could lock each other for good

**Found by** the full tests, in a change since 0.5.0. One voter of a fleet from the stored data never answered again after a change of the roster. With twenty copies of that test side by side, 10 runs of 93 failed.

**Cause.** The feeder took the tray's reports and the desk's newest roster in one statement, so it still held the tray when it locked the desk. The node locks the desk and then the tray, to tell of a new mark. The debugger showed each thread waiting for the other.

**Fix.** The feeder lets go of the tray first. None of 100 such runs then failed. There is no cost.

**Test.** `test_the_fleet_carries_on` in `tests/releases`, which shows it only by chance. So the nine locks that the core's and the kernel's threads share now have ranks (`kernel/src/lock.rs`), and a debug build panics if one thread takes two out of order. The simulator's one thread then shows this kind of mistake wherever it runs the code. `one_thread_shows_an_order_that_could_deadlock_two` tests the check.

**The same mistake elsewhere.** A build that noted each nesting in about 250 of the simulator's tests found eleven, with no cycle. One held a tray while it locked the other tray, and now lets go first. The locks of `node` and the watches of `api` have no ranks. We read their uses, and found no nesting but under the driver's lock, and of watches that one thread writes.
