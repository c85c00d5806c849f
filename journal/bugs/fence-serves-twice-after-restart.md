# After a node's restart, a lower fence replaced a value that scans had shown

**Found by** a model tester. A fenced update timed out, the node restarted, and the update was saved just after the first scan. Then a delayed one with a lower fence replaced it.

**Cause.** A new process barred only the fences below the round of the slot's seq in its first scan. That covers what was acknowledged, and not what was still on its way.

**First fix,** which left a hole. It barred every fence below that scan's own round, and those below the round of an entry that the earlier process had left unanswered. Two updates with
the very same fence, that of the first scan, could both be taken, as another model tester showed on real nodes in 5 runs of 5. Barring that round too looked impossible, since only an update
brings a new round in a quiet fleet. That was a wrong guess: every start asks for new rounds (R11).

**Fix.** The core tells the gate the round in which R11 ended, which is above all that an earlier process has shown. The gate bars every fence below it, and a fenced update waits until it is known.
The node holds a view of that round, so the next scan gives a fence that is free.

**Tests.** `a_restarted_node_refuses_what_its_last_process_may_have_overruled` and `a_fence_waits_until_the_node_knows_what_its_last_process_can_have_shown`. The second replaces two cases of the first,
which asked for the first fix's two bounds. The core's half is `a_restarted_node_names_a_round_that_it_has_reached_and_never_showed_before`.

**Cost.** A fence from a scan before the restart, or in the first few rounds after it, gets one 409.

**Dropped,** on paper: writing the fence to disk fails with an empty or old disk, and takes a sync for each update. R11's floor is the tightest bound, but a new roster sets a floor that a quiet fleet never reaches.
