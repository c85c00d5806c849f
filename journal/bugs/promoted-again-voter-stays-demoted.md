# A voter that missed its demotion and its promotion served no more

**Found by** a model tester. A voter is paused, or can send nothing, while it is demoted and promoted again. It then served no more until it was restarted. 0.5.0 serves again, so this was a regression.

**Cause.** A demoted voter waits for a certificate of the new roster (H17), and took one only from the transport, as a visitor. But after the promotion its peers see a member, and send the same as a message, which a voter that had left dropped.

**The same mistake.** If the roster that promotes it needs its vote, there is no certificate at all, only a hand-over. That was worked out from the code, and then shown on real processes: the whole fleet stayed down, with one voter dead of five.

**Fix.** A voter that has left goes on hearing of later rosters. If one has its keys again, it enters that like any voter that was paused, on a certificate or a hand-over, and with no restart.

**Not chosen.** To start the process again, as for a new role. With only a hand-over it has no proof to save, and a new process could not vote at once (H3).

**Tests.** `promoted_again_voter_stays_demoted`, `promoted_again_voter_is_needed`.
