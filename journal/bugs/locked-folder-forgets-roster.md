# A node that could write only to `data/` served an earlier roster

**Found by** a model tester.

**How it showed.** A founder's `data/` was moved to a volume, and the fleet grew to four. After a blackout the mount failed. The founder served its first roster from the `data/` beneath, and acknowledged an update that was lost.

**Cause.** Only `roster.proof` and `roster.toml` outlasted `data/`, and the folder took neither.

**Fix.** Such a node already notes a first use in the date of `secret.key`. That date now gives a roster's number, and a log of an earlier one counts as a copy. The date is set once a sound state under that roster is durable, and before any vote rests on it.
Set any earlier, as when the proof fails to save, it would make a copy of an intact disk whose power then failed.

A key that is read-only or another user's takes no date. An empty file in a private folder of `/var/tmp` then gets it. If a cleaner removes that, the next checkpoint makes it again.

That note was lost in three ways. The systemd unit's `PrivateTmp=yes` erased it at each stop, so the unit now shares `/var/tmp`. A new container lost it, so a folder in `/dev/shm` gets it too (`nor_does_a_new_container_that_shares_only_memory_with_the_last`).
And `trust-copy` as root passed over the service's folder, so one that belongs to the owner of `data/` now counts. The unit was checked with `systemd-analyze`, and was not run.

**What was left.** A node with nothing but `data/` that outlasts a boot. The `data/` beneath is then all that it has, and is the same as after a blackout with no change, where it must serve.
Such a node [now waits for the roster's file](../failing-closed.md#a-voter-with-nowhere-lasting-to-write), and `read_only_folder_serves_earlier_roster` holds.

**A failed attempt.** Such a node counted its log as a copy at every start. An intact one with only `data/` writable then answered no scan in the 20 s after a blackout, where it had served before. That is any container with a read-only root, so it was reverted.

**Tests.** `a_locked_folder_serves_no_earlier_roster_from_beneath_its_volume`, `a_locked_folder_serves_no_earlier_roster_although_its_key_is_read_only`, `root_reads_the_refuges_of_the_owner_of_data_and_of_no_other_user`.

**Cost.** In such a folder, one more sync for each roster, and each checkpoint is decoded once.
