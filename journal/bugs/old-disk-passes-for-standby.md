# After a start on an old disk, a node takes its own value for a standby's

**Found by** a model tester, in [the audit](../audit-of-0.5.md), and again in the logs of wiped nodes among 600: 52 of 199 in one run.

**How it showed.** The node warned that another process had written its slot, though none had. It then drops waiting updates, and can answer `stale_ticket`, `writer_forgotten` or 503.

**Cause.** The old folder's note is from before the node's last take, and so looks like another folder's (R24). An empty folder has none, so the last process's final value looks like a standby's if it lands after the first fresh view.

**Fix.** The machine keeps a copy of the note in `/dev/shm`, for each cluster, key and path. A process locks it while it runs, and one that cannot get the lock does without. So its writer has ended, and saved nothing after an update came to its reader.

**Not tried.** To let values below the floor pass when there is no note. A standby that runs can sign those too.

**Still open.** After a boot or on another machine, nothing tells the node's last process from a standby, so it drops the updates that wait. No update that was acknowledged is lost.

**Tests.** `old_disk_passes_for_a_standby` and `the_machines_note_counts_only_once_its_writer_has_ended`. `old_disk_passes_for_a_standby_after_a_boot` is expected to fail.
