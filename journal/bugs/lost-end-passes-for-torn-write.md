# With no index, the loss of the newest views passed for a torn write

**Found by** a model tester.

**How it showed.** An archive lost its index and half of its newest segment. It reported a gap as `stopped`, and no damage.

**Cause.** Each record names the one before it, and only the index named the last.

**Fix.** The file `shown` has the time of the last view that was shown, and the next record names that. Without the file, any bytes after the last whole record count as damage. That rule alone would have missed a lost file, and called a true torn write damage.
If the index, `shown` and whole records are all lost, as when an old backup is restored, nothing is left to tell by, and the gap says `stopped`. That is open, as `restored_archive_reports_no_damage`.

**Test.** `with_no_index_a_lost_end_of_the_newest_segment_is_told_from_a_torn_write`.

**Cost.** A write of 16 bytes with each commit, and no sync.
