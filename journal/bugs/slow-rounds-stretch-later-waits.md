# Pauses stretched every wait of a round, and only a finished round undid that

**Found by** a model tester. After a spell of pauses, updates timed out among 13 nodes that had all been running for 5 s.

**Cause.** A node waits a multiple of what its last nine votes, seals and syncs took. A pause counts in those, and only a finished round brings a new one. So the round that needs a stand-in had the longest waits,
and an idle fleet kept them for ever.

**Fix.** Measurements lapse, in `samples.rs`. After 4 s one counts for no more than 75 ms and two round trips, unless a recent one is as long. Pings never stop, so that bound is always fresh.
A request that is out has its wait cut in proportion when the pace falls by half or more. The other waits of a round are worked out anew in every turn, but for those of recaps, guests and roster changes,
which keep their deadline.

**Test.** `a_spell_of_slow_rounds_is_forgotten_in_an_idle_fleet`: 3.4 s without the fix. In the tester's script the longest update took 0.26 s.

**Cost.** Where a round really takes over 4 s, stand-ins step in sooner than before, at most two a second in the end. That was not measured on a full machine of 600. Under the first version,
a model tester had four nodes on one shared line of 2 Mbit/s finish 13 to 18 large updates in 40 s, against 15 to 38 before. That was not run again after [the lapse on full links was stopped](staggered-boot-stalls.md).

**Dropped.** Deleting old measurements would leave a fleet whose rounds really are slow without any, since each lapses before the next comes. So they are only capped, and one slow round brings them back.
Detecting a node's own pauses is no help with its peers', and would also discard what a busy machine measures.

**What it does not cure.** Of 2,000 seeds with no liars, six still wait over 5 s after the healing, as before. Seed 1711 waits 12.7 s. Their causes are others.
