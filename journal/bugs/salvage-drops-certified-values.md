# A restart dropped values that surviving disks held

**Found by** the model check, once it asked of every state what R16 promises: that the members' salvages cover the highest certificate. Until then salvages had only single cases.
No real run has shown either fault.

**A second hand-over.** `Salvage::needed` dropped every hand-over once the new roster had a certified view. But a second one can be joined later (H3), certified and scanned.
If that certificate was then lost, a restart left out its extra entries, though they were in the lock of each survivor. Now a hand-over is kept like any seal that is not dead: while it adds to the view.

**A rival value.** The new check then failed on the 25th random walk with shards. `Salvage::decoded` takes the newest batch first, and skipped one with no higher seq.
So of a liar's two values for one seq it kept only the later, though scans had shown the earlier one, or the void. Now it also decodes a batch with an equal seq, as a rebuild does, and each batch only once.

**Tests.** `salvages_keep_what_is_certified_across_a_change` (250,342 states) and `salvages_keep_what_is_certified_on_walks` (600 walks). Without shards, two correct members must each give the whole view, both running and from disk.
With shards, all disks together must. A member's fingerprint leaves out what it keeps only for a salvage, so these searches add the salvaged views to it.
`a_second_hand_over_is_salvaged_until_a_view_covers_it` and `two_values_for_one_seq_are_both_decoded` are the single cases.

**The manual** said that a disk may have only a shard of "large values". A round's values are coded together, and a run with too few surviving shards lost one of 17 bytes. It now says so.
