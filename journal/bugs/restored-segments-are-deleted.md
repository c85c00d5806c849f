# A start deleted segments that had been put back from a backup

**Found by** a model tester.

**How it showed.** An operator moved expired segments back, and started the archive with no retention. They were deleted with no word.

**Cause.** To tidy up after a crash in the middle of an expiry, each start deleted every file from before the first that the index had.

**Fix.** The index names the one segment that is expiring, until its file is gone. Other old files stay, and the log and `status` say how to have them read. Reading them unasked would have stopped the recording for as long as a new index takes, and the usual retention would then have deleted them.

**Test.** `segments_that_are_put_back_stay_and_are_read_with_a_new_index`.

**Cost.** Two more syncs for each segment that expires.
