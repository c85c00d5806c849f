# After a change of roster, survivors had nothing to salvage

**Found by** a model tester. The roster changed, the fleet stayed idle, and two of four sites lost their data in a blackout. The other two answered 404, so the restart lost every slot.

**Cause.** A node entered a roster with a checkpoint of its empty first view. The values were then only in the hand-over, in its lock, and a salvage gave only the snapshot. The first certificate reaches the disk only with the next vote.
A site that had run `begin` gave nothing either, since a restart's view has no votes.

**Fix.** R16. The first checkpoint of a roster carries the last one's view, and every checkpoint does until its own snapshot covers that. A salvage gives the hand-over and a restart's view too, and `roster restart` checks and joins them.
A disk that 0.2.0 left just after a change gives its hand-over.

**Tests.** `a_hand_over_is_salvaged_with_the_last_certified_view` and `a_restart_after_a_change_of_roster_keeps_every_slot`.

**Cost.** A new kind of checkpoint record, in disk format 4. It names the old view's entries, and shares values with the hand-over. A salvage's proof has a new field, `beyond`.

**Dropped.** Writing the first certificate at once only narrows the gap.
