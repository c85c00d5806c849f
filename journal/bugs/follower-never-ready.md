# A follower did not become ready in a calm fleet

**Open, and not traced. Found by** `stillframe-chaos --nodes 31 --followers 100` with no faults, on one machine with 32 cores.

Only one run of six ended within the 46 s that the benchmark allowed. In two, a follower never became ready: once at 78697c72, and once with the later cures for [lying feeds](../lying-feeds.md). In one further run on another machine, all 131 nodes did.
