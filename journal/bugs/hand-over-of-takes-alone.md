# A hand-over of takes alone was not kept

**Fixed.** Under wire version 9, `--changes` seeds 200123 and 200158 and `--rivals` seed 200457 never put roster 1 in force. No answer was wrong, and the fleet had no value to lose.

**Cause.** In each, the closed view has takes and no value. Takes end with their roster, so the hand-over's seal raises nothing in the next one, and `Acceptor::forget` drops it.
`Node::held_hand_over` makes up for a dropped seal only if the view weighed 0, and these weigh 15 to 39. So a site that has entered roster 1 has no proof for one that says it is behind. If those that entered are no quorum, no certificate comes either.

**Fix.** Such a hand-over stays in the lock and among the seals until its roster has a certificate. It costs one more seal in the log for those rounds.
The special case for a weight of 0 stays: a log of 0.4.1 has no seal for it, and a voter of 0.4.1 would be shown an empty one.

**Test.** `a_change_before_the_first_value_comes_into_force`

## That fix stopped a muster

Six of 4,000 `--changes` seeds still never put their roster in force. A quorum needed a voter that was new or had restarted, and it could not muster.
The others' answers named that hand-over in their locks. But a peer shows only the seals that raise a view, so the voter never held it.

**Fix.** An answer names only the seals that raise the snapshot. No other binds a vote, and a muster dropped any other as soon as it had inherited it.

**Test.** `a_new_voter_musters_after_a_change_before_the_first_value`
