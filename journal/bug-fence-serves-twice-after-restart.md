# After a node's restart, a lower fence replaced a value that scans had shown

**Found by** a model tester. A fenced update timed out, the node restarted, and the update was saved just after the first scan. Then a delayed one with a lower fence replaced it.

**Cause.** A new process barred only the fences below the round of the slot's seq in its first scan. That covers what was acknowledged, and not what was still on its way.

**Fix.** It bars every fence below that scan's own round. Until it has taken an update itself, it also bars those below the round of the slot's present seq, which only an earlier process can have signed.

**Test.** `a_restarted_node_refuses_what_its_last_process_may_have_overruled`.

**Cost.** In a busy fleet, a fence from a scan before the restart gets one 409.

**Left.** Two updates with the very same fence, that of the first scan, can both be taken if a restart parts them and the first is not saved yet. Barring that round too would
shut a quiet fleet's writer out, since only an update brings a new round. A program that never uses a fence twice, or that takes tickets, is not affected.
