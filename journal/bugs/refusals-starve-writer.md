# A replaced program that went on sending made its successor's updates time out

**Found by** a model tester. With round trips of 80 ms and 20 refused updates a second, 448 of the successor's 600 updates got 504. Release 0.2.0 served them.

**Cause.** Each refusal held the lock of the stamps through a fresh scan.

**Fix.** The scan runs without the lock, and the stamp is judged after it. Only if the slot's seq has gone back, as after a disaster, does a second scan run under the lock,
so that an old view cannot erase a new opening.

**Test.** `a_stamp_that_waits_for_its_refusal_holds_up_no_other`.

**Cost.** One more scan for the first opening after such a restart.
