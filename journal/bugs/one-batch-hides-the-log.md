# One batch that could not be decoded hid the rest of the log from a salvage

**Found by** a model tester. After 100 small updates came one of 10,000 bytes, and three of four sites lost their data. The survivor's salvage was the empty view of its last checkpoint.

**Cause.** A node read only its first and its last state, and rebuilt the last whole or not at all. Giving up a rebuild wrote a checkpoint of the first, which erased the rest.

**Fix.** R16. Reading the log also finds the last snapshot that needs no shards, and the seals of every later vote. A salvage gives those, each batch that has been decoded since, and the node's shards with the seals that rest on them.
`roster restart` decodes what the files' shards are enough for, so the survivors need not reach each other. A node that gives up a rebuild keeps all that in its checkpoint.

**Tests.** `a_batch_that_cannot_be_decoded_hides_nothing_else`, `what_has_been_decoded_is_salvaged_while_the_lock_has_not` and `a_restart_keeps_the_last_update_before_a_blackout_from_shards_at_two_sites`.

**Cost.** A start reads its states twice more. The salvage of a node that is rebuilding can be as large as its log. A restart can keep an update that came after one that is lost.

**Dropped.** Moving on to another batch when one stalls needs a timer, and among 600 would throw away shards that are only late.
