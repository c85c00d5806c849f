# Where a mount failed, nodes served an empty view from the log that `keygen` had made

A model tester found it.

**How it showed.** `data/` was copied to a volume, which was mounted over it. After a blackout the mounts failed. The nodes served at once, with every slot
empty, and gave seqs a second value.

**Cause.** The first log says that the key has never signed, and was believed for ever. Nothing outside `data/` knew better. The same went for `init`'s log,
for an image from before the first start, and for the log that `roster begin` makes.

**Fix.** A node notes its key and roster in `secret.used`, and a log as a command made it counts as empty beside that note. The note is written after the node's
first write has replaced the first log, and before the core hears that the write is synced. So no crash leaves an unused key with a log that is not believed, and
no vote leaves without the note. A folder from 0.2.0 gets its note at its next start, if it has been used. `begin` ends its log with a record that names the roster,
since a node's own checkpoint can look just like it, and does nothing where the note shows that roster. The systemd unit now requires the mount.

Only `data/` has to be writable. With no note at all, a first start in a locked folder cannot be told from a failed mount there, so one of the two would be
judged wrongly. But the node owns `secret.key`, and an owner can always set a file's date, so that serves as the note. On a read-only file system the log beneath
the mount cannot be written either, and the node stops.

A counter of starts outside `data/` would catch every old copy. It was not used: a fleet that is put back on its cold backups would then stay down.

**Tests.** `tests/cluster/first_logs.rs`.

**Cost.** One small synced file for each roster. A copy of `data/` from before the first start no longer resets a trial cluster. Three cases are still old disks: a writable
`data/` that is bound into a read-only mount, a log of `begin`'s in a locked folder, and one that 0.2.0's `begin` made.

**Still open.** Model testers showed two of those cases, and a fourth: where the volume holds the whole folder, or sites boot an image from before the first start, the note is lost with the log. No file of the node's
can tell that from a first start. Only a first start that the operator asks for could. The tests are `first_log_under_whole_folder`, `first_log_in_read_only_folder` and `begun_log_in_locked_folder`.
