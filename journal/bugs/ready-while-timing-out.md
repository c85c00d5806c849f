# A node said that it served while every operation there timed out

A model tester dropped TCP at one site, and left UDP. The node finished no update and no scan in 20 s, with `/readyz` at 200.

**Cause.** Ready meant only that the node could vote and had heard a quorum. Both come in small datagrams.

**Fix.** A node watches three kinds of work: its updates, its scans, and the views whose certificates it has seen. If one kind
has waited for 5 s in all with none done, it is `stalled`, and not ready. That ends with the first that is done, or 10 s after
the last wait, since a load balancer stops asking a node that is not ready. Time without a quorum does not count, so readiness
returns with the quorum. What counts as done does not depend on a client still waiting, so short timeouts cannot cause it.
A stalled node still takes a change of the roster, which may be the cure.

**Tests.** `crates/sim/tests/readiness.rs` has one for each kind, and one for a node that is only busy.

**Cost.** None on the path of an operation. A fleet so overloaded that nothing finishes in 5 s now says that it is not ready.

## Work that always ends too late

With syncs of 3.5 s, all ten updates timed out and took effect later. Each one that did made the node ready for 5 s, so it was ready at 10 of 42 looks, which would keep resetting an alert's timer.
After two in a row that took over 5 s, a node now stays stalled until one is prompt, or for 10 s after the last wait. The test is `work_that_always_ends_too_late_counts_as_stalled_until_some_is_prompt`.
That alone changed nothing on real nodes, since each time that the disk hung began the count anew. It no longer does, and the node was then ready only after the first late update, at 3 of 42 looks. Its test is `a_node_whose_disk_hangs_on_and_off_stays_unready_while_its_updates_end_late`.
A node that saves some update every 4 s is still ready, even if each has waited for two such rounds, as with syncs of 1.8 s.
