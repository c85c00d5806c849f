# A writer that had been replaced still got 200, and undid its successor's opening

**Found by** a model tester, with two programs that start together and no fault.

**Cause.** The second scanned between the two saves of the first's opening, so it opened with the first's writer. The node barred only writers above that number, for the sake of programs that count their steps from 0.

**Fix.** An opening with the writer that the node last gave out shuts that writer out.

**Test.** `an_opening_that_scanned_a_new_writers_number_shuts_that_writer_out`.

**Cost.** A program that sends step 0 again with its new writer replaces itself, and its step 1 gets 409. It must count from 1. Its request is the same as the second program's, so no rule can serve both.

**Dropped.** Comparing tickets stops only a step that was begun before the opening. A writer that is no seq of the slot would close the gap, but an acknowledgment's `seq` must hold its value.
