# Equal values, then a blackout, kept the fleet down for good

**Found by** a model tester. Four sites wrote the same 10,000 bytes, one after another, and all were killed. With every disk intact, none answered a scan again.

**Cause.** The root of a batch's shards depends only on its values. A rebuild cleared its gathered shards only when the root changed, and decoded only when another shard came. So the next batch with that root
seemed to have its shards already, nobody asked for them, and each such batch used up one more index until none was left.

**Fix.** The shards are cleared once a batch is decoded. Nothing on disk was wrong, so data that 0.2.0 left in that state opens.

**Tests.** `shards_of_equal_values_outlast_a_blackout` in the model check, and `equal_values_that_are_written_seldom_outlast_blackouts` in the simulator. The model did have equal values, but it handed a member every shard,
whether or not the kernel said that it had it. It now asks as a node does. The simulator wrote only unique values, since the checker of histories tells updates by them. Runs that repeat values have a simpler check of their own.

**Cost.** Shards of equal batches are fetched once for each.

**Wrong guess.** Repeating the values of the usual seeds, as `repeated_values_outlast_blackouts` does, did not show the bug. It takes a quiet fleet, in which several slots each rest on a batch of their own.
