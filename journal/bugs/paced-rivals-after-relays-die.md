# A bare quorum was slow to meet on a cut after its relays had died

**Found by** the simulator: `hidden_voters_whose_relays_have_died_are_called_back_in_time_on_many_seeds`, in seeds 6 and 37 of 60. Calls took 5.5 and 5.3 s.

**Cause.** The voters came back in time, and all ways were mended after 3.2 s. But the ways mended one by one, so the voters got the next round's rival cuts in different orders. Each paused up to 0.5 s between vouches, and for 2 s no cut had all eleven. The pacing is old. Which change of timing brought these seeds to it was not traced.

**Fix.** The pacing is there against liars. In a fleet with hidden members, a voter that has not voted yet skips it for a cut of the open round, if every fault that the fleet can bear is an unheard member other than the cutter. The caps on a round's vouches still hold.

| Pacing is skipped for such a cutter | Late seeds of 60 | Over 4.4 s |
|---|---|---|
| never | 2 | 11 |
| only in the round after a jam | 2 | 7 |
| once the round has four cutters | 0 | 7 |
| always | 0 | 3 |
| in fleets with hidden members (kept, as the narrower) | 0 | 3 |

**Left.** The slowest seed takes 4.99 s of the 5 s, as it did before.
