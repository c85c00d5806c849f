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

**Cost.** One small synced file for each roster. A copy of `data/` from before the first start no longer resets a trial cluster.

## The note was lost with the log

Model testers then showed three cases: the volume holds the whole folder, the folder is read-only, and a log of `begin`'s lies in a locked folder.

**Cause.** The folder is then byte for byte that of a true first start, and so are those of its peers. No rule that reads only the folders can serve in one case and refuse in the other.

**Fix.** The evidence comes from the running machine. A first log names the boot in which it was made, and counts as empty in any other, which covers every image and every
mount that fails after a blackout. Within that boot, a note in `/dev/shm` outlasts the folder. `stillframe first-start` names the present boot in the log. It is a command and
no flag, since a flag would end up in the unit, and so in the image. A node that believes the log takes the boot out of it at once, so a fleet may be rolled out over weeks.

**Tests.** Those of `tests/cluster/first_logs.rs` from `so_it_does_where_the_whole_folder_falls_back` on.

**Cost.** One more command in the set-up, where a folder is moved to another machine or that reboots before the first start. A site that joins a serving fleet does without it.
One more write at a first start, and two empty files in memory for each key until the next boot. A copy of a whole new cluster starts a second time only after `first-start --again`.

**Not used.** Waiting to hear from peers with state: n−f first logs must serve without the rest. A note in `/var/tmp`: it is in the image, and is cleaned after 30 days.
A ticket in `/dev/shm` that the first start destroys: `keygen` and the node may run as different users or in different containers.

## Three ways were left to believe it twice

**Cause.** Each took the lack of a note for proof, where no note could have been.

- A first log of 0.2.0 names no boot, and that release made no notes. It was believed for ever.
- A container that lost its folder lost its own `/dev/shm` too, within the boot that the log names.
- `up` ran `first-start` on every folder, which is the start script that the manual warns of.

**Fix.** A log of 0.2.0 counts as empty until `first-start`. The command that permits a first start leaves an empty file in `/dev/shm`, and a node that does not find it cannot expect to find its note either, so the log counts as empty.
Nothing removes that file, so the users need not be the same. `up` permits nothing: a cluster that it has just made needs no more.

**Tests.** `a_first_log_of_an_earlier_release_takes_the_operators_word`, `a_container_that_has_lost_its_memory_with_its_folder_does_not_start_afresh` and `up_does_not_give_the_operators_word`.

**Cost.** `first-start` is also needed for a new fleet whose folders 0.2.0 made, and before `up` on a cluster that `init` made in an earlier boot. Containers must share a `/dev/shm` with that command. One more empty file in memory for each key.

**Not used.** Believing a log of 0.2.0 whose date is of this boot: 0.2.0 may have run on a copy since. Naming `/dev/shm` by its device: the numbers are used again.

## The log that `roster begin` of 0.2.0 made

**A wrong guess.** This entry said that no node can tell that log, since its one record is byte for byte a node's own checkpoint. The test agreed, but it had made the log with today's store.
The real one has format 3 in its header, which no later release writes.

**Fix.** A log of format 3 that begins a restart, and holds no vote or view above the restart's own, gets the record that today's `begin` writes, with no permit. So it counts as empty until `first-start`.
The write that converts the log adds that record, or a second start would believe it.

**Tests.** `a_restart_that_an_earlier_release_began_takes_the_operators_word` and `a_restart_in_which_an_earlier_release_has_voted_needs_no_word`, on logs that a build of d7c570a made.

**Cost.** One command, only where over f sites were upgraded between `begin` and their first vote.

A log that 0.3.0 has converted has format 4, and looks like that release's own checkpoint before its first vote. Both now count as empty (`a_log_that_begins_a_restart_is_unused_although_an_earlier_release_has_converted_it`, which relabels the real log of 0.2.0: no build of 0.3.0 was run).
If over f sites were upgraded from 0.3.0 between their start under a restart and their first vote, the fleet needs a second restart.

## A machine that is rolled back with its memory

It is an old disk like any image: up to f do no harm, and [more are beyond any node's knowledge](earlier-roster-serves.md). But it never starts, so it stayed ready.

**Fix (R22).** A member looked for its own forgotten votes in certificates only until it had caught up. It now always does, and then catches up and waits again. It goes on voting, since a standby's vote looks the same, and one of a pair that stopped could never catch up.

**Test.** `a_machine_that_is_rolled_back_with_its_memory_catches_up_once_it_sees_its_own_vote`.

**Left.** If it is shown no certificate with its vote, its process has the state and the messages of one that was only paused, which must go on (`known_issue_a_machine_that_is_rolled_back_with_its_memory_stays_ready`).
