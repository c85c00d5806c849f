# An owner of large values missed many rounds

**Found by** a model, with the simulator's seed 686513, the one that failed of 100,000. Among eight members with two down, 64 KiB values and round trips of 115 ms, an update took 5.6 s, although a quorum had been in touch for 7 s.

**Cause.** A large entry is cut only once it has had six round trips to spread. The owner signed more often than that, and with the least caps each entry pushed the last out of the pool, so none became ripe.
The usual caps shrink to one entry a slot too, once the pool is full.

The cutter also counted such an entry as missing, and asked a row mate for it. The answer seemed a gain each time, so it asked a thousand times a second, and left sources that had not failed.

**Fix.** An entry that pushes out the slot's others takes over their wait. The cutter asks only for entries that it lacks. Over 16 seeds the longest update fell from 5.7 s to 3.5, with both changes.

**Test.** `an_owner_of_large_values_misses_few_rounds`.
