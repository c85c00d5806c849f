# A liar's false signature outlived the true one, and a round stayed open

**Found by** simulator seeds 88629, 563998 and 585325, each with four members and the lie `garble`.

**How it showed.** All three correct voters vouched for one cut again and again, for over 60 s, and none voted.

**Cause.** A batch's id covers its entries and not their signatures. The liar had its own entry sealed with a false signature and without its vouch, so the seal was not valid (R4).
It then pushed the same entry with the true signature. Each stand-in took that from its pool, checked it, and so cut the very same batch, in which it found no flaw.
But `Batches::hold` kept the copy that the node had gathered first. So every node judged the seal by the false signature, and supplied that to the peers that asked for a better one.

**Fix.** When a node holds a batch of which it has another copy, the signatures that it has checked replace all others. That also covers a cutter that supplied an unchecked false signature to a voter that must check (H10, G6).

**Test.** `a_stand_ins_good_signatures_replace_those_that_a_liar_gave_for_the_same_batch`, which failed without the fix. **Cost.** None was measured.
