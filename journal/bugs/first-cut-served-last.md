# A voter served the round's first cut after all its rivals

Seed 117,409 of the simulator showed it: an update took 6.7 s among seven members that all cut at once, with one place for cuts.

**Cause.** Cuts are queued by how many turns their cutter has had in the round. A cut that was left over from the last round counted, and so put the same cutter's next one last. With five voters needed of five,
the round lasted until they happened on one cut, at one vouch a step. The first cutter also had to wait for a place that a rival held only while its vouch was paced.

**Fix.** Turns for old cuts are counted apart, and the first cutter's cut takes a place at once, one time in a round. The seed's longest wait is now 2 s.

**Test.** `the_first_cutter_is_served_at_once_after_its_old_cut_and_among_rivals`. **Cost.** None was measured.
