# A power cut in mid-write destroyed records that had been synced

A model tester found it.

**How it showed.** The first sector of a write in flight was zeroed at two of four sites. Both set their logs aside as damaged, and the fleet stayed down.

**Cause.** Groups were packed, so each write began by writing the last, partly filled block again. So did every start. The reader also took a last group
for damage if it had all its sectors and a bad checksum, or if it gave a read error, and a spoilt sector can look like either.

**Fix.** Disk format 4 begins each group at a multiple of 4 KiB, whatever sector size the disk reports. A start writes to no block that the receipt covers.
The receipt is now exact ([lost-sector-passes-for-torn.md](lost-sector-passes-for-torn.md)), so whatever is wrong beyond it is a torn write. Formats 2 and 3 are
read as before, and are converted by writing a new file.

Padding every write to 4 KiB was the obvious way, and would have raised the wear. Only the sectors in use are written, and the rest of the block is skipped.
A checkpoint falls due by the blocks that records take, or small ones would make the file ten times as large.

**Tests.** In the store's tests: `no_write_touches_a_block_that_holds_synced_bytes`, `a_torn_tail_needs_no_repair` with flips and whole blocks of junk, and
`a_released_log_is_converted_whole_even_with_a_torn_tail`. In `tests/cluster/disks.rs`: `a_write_that_left_its_block_unreadable_is_a_torn_tail`.

**Cost.** The format, so there is no going back to 0.2.0 on the same data. Checkpoints come sooner where records are small. A disk that spoils more
than 4 KiB around a write can still damage a log.

**Why that stays open.** A flash card can spoil an erase block of several MiB, and chooses for itself which sectors share one. So no gap and no second file on that disk is sure to be apart.
The damage is always noticed, and up to f such sites repair themselves. `power_cut_spoils_synced_blocks` is expected to fail.

**A failed attempt.** Each commit also went to a second file, from which a damaged log was put back. That test then held, since it wipes only one file. But on a new ext4 image, the aligned 4 MiB around the log's end held both files, and wiping those left the log damaged as before. It doubled the log's writes, and was reverted.
