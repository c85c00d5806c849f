# A restored or shortened log was believed

**Found by** a model tester.

**How it showed.** Fleets served old state after a backup was written over the files, after a restore got the anchor's old inode number, and after logs lost their ends and receipts.

**Cause.** The anchor changes only at checkpoints, inode numbers are used again, and a missing receipt passed for a harmless one.

**Fix.** An extended attribute of the folder names the log's synced length. So does the name of an empty file, at each checkpoint and stop. Where files have no time of creation, the anchor holds its inode's generation.
A log with no receipt is a copy, and only a new log makes a receipt. The two notes are written after what they say is durable, and the lack of one shows nothing, so no power cut makes an intact disk a copy.

| Attempt | Verdict |
|---|---|
| The attribute alone | Built first. It missed every restore on exFAT, and `rsync -X --inplace` |
| Noting a missing receipt as the folder is opened, and making it there | Built first. Any command, or a start that failed on its port, erased the sign |
| Renaming a file at each sync | Not built. `cp` and `tar` fail when a file vanishes under them, so no running node could be backed up |
| A second anchor makes a copy | Not built. A power cut in a checkpoint leaves one too |

**What is left.** After a crash, a restore in place of the same log is missed where the attribute is restored too or there is none. Only times of last change then differ, as they do after `chown -R`, which must make no copy.
exFAT through FUSE keeps nothing that `cp -a` cannot set, so a restore into an emptied folder there is [an image](earlier-roster-serves.md).

**Test.** `tests::restores` in the store, and `.ci/checks/copies`.

**Cost.** Two unsynced changes of an attribute for each commit, and one empty file for each checkpoint, which writes about 12 KB on ext4. A stop waits up to 1 s for a disk that hangs.
