# Values ahead and watches gave no floor

**Found by** a model tester. A client that sent back its highest floor took round 15 from a restored fleet, after round 115.

**Cause.** Their heads leave before the round is known, and repeated the request's floor, which stayed 0.

**Fix.** They name the highest round that the node has. No head can know the rounds that follow it, so the manual also tells other clients to take those from the views, as ours do.

**Tests.** `a_head_that_leaves_before_its_view_gives_the_nodes_round_as_the_floor`.

**Cost.** None is known. The head had that field already.
