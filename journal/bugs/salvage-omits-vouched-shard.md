# A salvage left out a shard that its node had vouched with

**Found by** a model tester, who tried the new salvage. One survivor had voted for a large update, and another had synced its shard but stopped before it voted. Salvaged one by one, they did not give the update back.

**Cause.** Only a node that was rebuilding gave its shards. One that had never voted for the batch had nothing to rebuild. It dropped them as it entered a roster too.

**Fix.** Every salvage has the shards that its view does not cover.

**Test.** `a_voucher_that_never_voted_gives_its_shard`.

**Cost.** A running node's salvage grows by the shards of its last three rounds.
