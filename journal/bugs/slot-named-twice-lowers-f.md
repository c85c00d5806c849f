# A slot that `demote` named twice lowered f for good

**Found by** a model tester. `roster demote 4-5 5-6 --follower` left four of seven voters with f = 0. One dead voter and a blackout then kept the fleet down, and no later change raised f.

**Cause.** `propose` counted a voter off for each edit, though the second edit of a slot only moves a follower. It then took any f below the most for the operator's own choice.

**Fix.** `propose` applies the edits, and counts the voters that are left. Only the first roster can set f low, so f now follows from that one and never from the last.
A change states its f, so every release reads what 0.5.0 signed in the same way. The next change that has an edit gives such a fleet its f back. One with none, as `withdraw` signs, keeps f,
since a higher quorum could be out of reach just when a change must be called off. `demote` also names each slot once.

**Tests.** `f_comes_from_the_voters_that_a_change_leaves`. `an_f_that_the_first_roster_set_low_stays_while_the_voters_allow_more` guards the operator's choice.

**Cost.** A command applies its edits once more before it signs them.
