# With no index, the loss of the newest views passed for a torn write

**Found by** a model tester.

**How it showed.** An archive lost its index and half of its newest segment. It reported a gap as `stopped`, and no damage.

**Cause.** Each record names the one before it, and only the index named the last.

**Fix.** The file `shown` has the time of the last view that was shown, and the next record names that. Without the file, any bytes after the last whole record count as damage. That rule alone would have missed a lost file, and called a true torn write damage.

**Test.** `with_no_index_a_lost_end_of_the_newest_segment_is_told_from_a_torn_write`.

**Cost.** A write of 16 bytes with each commit, and no sync.

## A restored folder

When a whole backup was restored, the index, `shown` and the segments agreed, and the gap said `stopped`. No content can tell such a folder from one whose archive was only off.

**Fix.** `shown` also holds what the file system says of its own making, as [a node's anchor](restore-keeps-anchor.md) does. A copy cannot keep that, so its next gap is `damaged`. Each new segment gets a new `shown`, so a backup from an earlier one shows even if it is written over the files.

| Option | Why not |
|---|---|
| A cause of its own for a copy | Segments store the cause, and 0.5.0 could not read them |
| A separate file for the mark | A backup of just the files that the manual names would look like a folder of 0.5.0 |
| The time of `shown`'s last change | A `chown` or a power cut would pass for a restore |
| A new `shown` at each commit | It costs a sync, and `cp` and `tar` fail when a file vanishes under them |

**Test.** `restored_archive_reports_no_damage`.

**Cost.** One sync for each segment. A folder that was only moved to another disk gets a `damaged` gap too.

**What is left.** A disk image, and a backup from the newest segment that is written over the same files: `archive_set_back_in_place_reports_no_damage`. A backup that 0.5.0 made has no mark.
