# A node erased restored data as it started

**Found by** a model tester. Every site had lost its data, and one got a backup from before the last change of roster. It replaced that log at once, with no peer in reach, and its salvage was 404.

**Cause.** `roster.proof`, or a peer's certificate, moves a node to the later roster, and it began there with an empty checkpoint before it held any value of that roster.

**Fix.** R16. The node still leaves the old roster at once, and never votes there. Its checkpoints carry all that the old log could give, shards included, until one holds a certified view of the new roster.

**Tests.** `a_view_outlasts_its_roster_until_a_later_one_is_on_disk` and `shards_outlast_their_roster_and_are_decoded_from_several_salvages`.

**Cost.** A site that was off during a change writes its old view and shards once more.

**Dropped.** Staying under the old roster until the rebuild ends would let restored sites decode together, but they would help an old quorum to muster meanwhile. Carrying the shards, and decoding them in `roster restart`, needs neither.
