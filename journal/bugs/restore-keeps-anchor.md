# A restored or shortened log was believed

**Found by** a model tester.

**How it showed.** Fleets served old state after a backup was written over the files, after a restore got the anchor's old inode number, and after logs lost their ends and receipts.

**Cause.** The anchor changes only at checkpoints, inode numbers are used again, and a missing receipt passed for a harmless one.

**Fix.** An extended attribute of the folder names the log's synced length. Where files have no time of creation, the anchor holds its inode's generation. A log with no receipt is a copy. A file system with neither attributes nor generations, such as exFAT, gains only the last.

**Test.** `tests::restores` in the store, and `.ci/checks/copies`.

**Cost.** Two unsynced changes of an attribute for each commit.
