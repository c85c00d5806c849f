# A proof could hold evidence that its own roster cannot check

**Found by** a model tester, in the code, and shown only in the server's tests.

**Cause.** An answer took the node's present evidence, though its view could be of the roster before: in a salvage, or if the roster changed while it was answered. `verify` checks all
of a file under the view's roster, and would have called the evidence false.

**Fix.** A view of an ended roster gets only the evidence that holds under that roster.

**Test.** `a_view_of_an_ended_roster_has_only_the_evidence_that_holds_under_it`.

**Cost.** Such an answer rebuilds the earlier roster, if there is any evidence.
