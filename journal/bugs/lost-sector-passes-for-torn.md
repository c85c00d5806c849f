# A synced sector that was lost together with the receipt passed for a torn tail

A model tester read it in the code, and [store.md](../store.md) had accepted it.

**How it showed.** The receipt waited in the page cache, so after a power cut it could be half a minute old. If the last synced group had lost a sector too,
the node dropped that group as torn, forgot a vote, and still counted its disk as sound.

**Cause.** A torn group and a synced one that has lost a sector are the same bytes. Only something that is durable after the sync, and before the vote, can tell them apart.

**Fix.** The receipt is synced after each group, before the core hears of it. A power cut can then spoil the group or the receipt, but not both. So a torn tail
counts as one only beside a receipt that names the group before it. With any other receipt, or none, it is damage.

The first try wrote one sector to a file of that size, and took the wear from 225 to 335 KB/s: ext4 pads a direct write at a file's end to a whole block. The
file is now a block long.

**Tests.** `a_lost_sector_is_damage_even_if_the_receipt_is_lost_or_old` in the store's tests, and the fault `unsynced` in
`a_full_disk_or_a_failed_fsync_stops_the_node_before_it_votes`.

**Cost.** A vote waits for two syncs. `scripts/bench/wear PROGRAM 4 10 8 --set tuning.checkpoint_after_bytes=262144`, one run each on a busy machine, with the new format too:

| | Device, KB/s | ms for a commit |
|---|---|---|
| Before | 218 to 241 | 1.6 to 2.0 |
| After | 225 to 251 | 1.9 to 2.0 |

A disk whose flush is slow takes twice as long, and one with 4 KiB sectors takes 4 KiB more for each vote. A disk that loses both synced writes whole is an old one.
