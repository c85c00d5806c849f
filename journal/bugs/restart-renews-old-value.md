# A restart gave an old value the date of the lost one

**Found by** a model tester. A site wrote 400, and much later 0. A restart after a disaster lost the 0, and totals with an age then added the 400 again, which they had called stale. 0.5.0 did so too.

**Cause.** A node dates a value by the last scan that lacked it, and carried that bound over to the slot's next seq. That is right only while seqs rise.

**Fix.** A value whose seq has fallen has no such bound, so it is `undated` and then `stale`, until its site writes again.

**Cost.** None.

**Tests.** `restart_renews_old_value`, and `a_value_that_a_restart_brings_back_is_not_dated_by_the_lost_one`.
