# Large values held up small ones, since nodes disagreed on whose turn it was

**Found by** a model tester, in [the fix for large values that waited](large-value-waits-for-turn.md). Among 40 nodes on round trips of 60 ms, updates of 64 KiB made small ones take 5 s.

**Cause.** That fix lifted the turns once a node's own waves had stood idle for longer than its own patience. Both differ from node to node. So some relays passed on a large value that others refused,
a cutter took it, and half of the voters had to fetch it while the round waited. In the simulator the fleet sent nearly half as many bytes again, even on unlimited links.

**Fix.** Turns are never lifted while rounds go on. Where rounds are over twice as long as a cycle is worked out for, the cycle has fewer of them, so that it takes no longer. The time between rounds is much
the same everywhere. The shorter cycle is a power of two, so it has every turn of a longer one, and relays reckon with rounds half as long again as the owner does.

That alone left the tester's script failing now and then, since a quiet TCP connection takes four round trips for such a value and voters fetched what was on its way. So a cutter also leaves a large value
six round trips to spread, and at most a second. In the script the fleet then fetches almost nothing.

**Tests.** `large_values_on_long_round_trips_hold_up_neither_themselves_nor_small_ones`, and the earlier fix's. In a like run on 20 Mbit/s, the longest large and small updates went from 7.8 and 4.4 s to 1.7 and 1.1.

**Cost.** Among over 12 members a large value is cut that much later. Where rounds are slow, large values may take a quarter of the waves' byte budget and not an eighth, and liars' half as much again.
