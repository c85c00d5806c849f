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

**After a crash,** `rsync -X --inplace` also sets the attribute back, and the name is that of the same checkpoint. But it gives the log and the receipt dates before their inodes' last change, and passes over the anchor, which `chown -R` does not.
That now makes a copy (`after_a_crash_a_restore_of_what_differs_shows_without_extended_attributes`). A model tester showed that `tar --atime-preserve` did the same to an intact disk, as it skips empty files, so an anchor now has a byte (`a_backup_that_resets_times_of_access_leaves_a_log_as_it_was`). Moving the two files away and back did so too, which the folder's date now shows (`a_log_that_is_moved_away_and_back_is_no_copy`). A copy is still made by a `chmod` of just those two files at a stopped node, which then catches up from its peers.

**Until the next boot,** a file in `/dev/shm` is as long as the log's synced part, so any restore of the same log shows, whatever it leaves on the disk (`until_the_next_boot_a_restore_shows_although_it_leaves_no_sign_on_the_disk`). That costs one `ftruncate` in memory for each commit, and leaves one empty inode there at a stop. A model tester showed that another user's node passed over that file. Its name now depends on the boot, so that no one can make it first, and it counts whoever owns it. A container with a `/dev/shm` of its own is like a new boot.

**What is left.** After a crash and a reboot, a restore in place of the same log is missed if the attribute is restored too or there is none, and the anchor's inode is touched as well.
Every byte and time is then as after a crash at the backup's moment and a `chown -R`, which must make no copy. `hot_backup_restored_in_place_is_believed` shows this, and is expected to fail.
exFAT through FUSE keeps nothing that `cp -a` cannot set, so a restore into an emptied folder there is [an image](earlier-roster-serves.md).

**Test.** `tests::restores` in the store, and `.ci/checks/copies`.

**Cost.** Two unsynced changes of an attribute for each commit, and one empty file for each checkpoint, which writes about 12 KB on ext4. A stop waits up to 1 s for a disk that hangs.
