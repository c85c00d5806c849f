# A node kept a dead source of values

**Found by** seed 271 of `--mixed`, in which an update took 6.7 s after the healing.

**Cause.** The cutter took one row's values from a member that had been dead for 10 s, so it left that row's entries out of its cuts. A node marks no further member as absent while over f are silent, and here three were dead and four were away.
A second rule could keep a dead source too: a node would not turn to one that had three more demerits.

**Fix.** A source that answers no poll, and whose link is down, is left for any that answers polls and has not left or lied. No such member is chosen as a source.

**Tests.** The two in the simulator's `cases/sources.rs`, one for each rule.

**Cost.** A node may go back to a source that has let it down, if the last one is dead.

**Wrong guesses.** We first read a renewed subscription as a move to the dead member. Two guards against such a move did not change the seed's course.
