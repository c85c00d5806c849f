# A hand-over of takes alone is not kept

**Open.** Under wire version 9, `--changes` seeds 200123 and 200158 and `--rivals` seed 200457 never put roster 1 in force. No answer is wrong, and the fleet has no value to lose.

**Cause.** In each, the closed view has takes and no value. Takes end with their roster, so the hand-over's seal raises nothing in the next one, and `Acceptor::forget` drops it.
`Node::held_hand_over` makes up for a dropped seal only if the view weighed 0, and these weigh 15 to 39. So a site that has entered roster 1 has no proof for one that says it is behind. If those that entered are no quorum, no certificate comes either.

**A cure to try.** Keep a hand-over in the lock and among the seals until its roster has a certificate, whatever it raises. That would also end the special case for a weight of 0.
