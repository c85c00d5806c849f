# A voter that missed its demotion and its promotion serves no more

**Found by** a model tester. A voter is paused, or can send nothing, while it is demoted and promoted again. It then serves no more until it is restarted. 0.5.0 serves again, so this is a regression.

**Cause,** by reading. A demoted voter waits for a proof of the new roster (H17), which it would get as a visitor. But its peers see a member, and send it the next change, which a voter that has left drops.

**Open.** It was found too late for a fix to be tested. Undoing H17 would bring back a fleet that stays down.

**Test.** `promoted_again_voter_stays_demoted`, which is expected to fail.
