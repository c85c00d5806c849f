# A pause was taken for a full link, and never forgotten

**Found by** a model tester. Twenty quiet seconds after two pauses of 2.5 s, updates among seven nodes took 3 s, and some timed out.

**Cause.** An owner times a tracer that follows its entry, and spaces its entries by that. A pause holds up a tracer just as a full link does. The figure fell only with the node's own entries.

**Fix.** A pilot goes out with each tracer, among the small messages. A pause holds up both and a full link only the tracer, so the difference is measured. The figure is dropped when no tracer has
come back for 4 s and three times its length.

**Tests.** `a_pause_is_not_taken_for_a_full_link` and `a_link_that_was_full_is_forgotten_in_an_idle_fleet`: 9.2 s for four updates without the fix. In the tester's script the median is 39 ms.

**Cost.** A new message on the wire, and two more small messages to and from each member for each tracer, in fleets of up to 12.

**Dropped.** A lapse alone would have to outlast the 4 s that an owner on a full link leaves between entries, which is too late for the timeout.
