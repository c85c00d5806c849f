# Restored backups served an earlier roster, and images of disks still can

**Found by** a model tester, on real processes.

**How it shows.** Five founders grow to ten, with f = 3, while site 4 is off. After a blackout, the whole folders of three founders are restored. They and site 4 start first,
answer a stale scan of roster 0, and acknowledge an update that the fleet never sees. If the fleet began as one site, that site's backup is enough.

**A wrong guess.** This entry first said that no node can tell, since the four have the same files as after a plain blackout. The bytes are the same, but the files are not: a file system knows when each was created.

## A copy does not muster

**Fix.** Each log has an anchor: an empty file, named after the log's salt, whose time of creation is the log's first record. A log without that very file is a copy. The kernel then refuses R12, and notes the doubt in
its checkpoints until R11 has ended, so neither a restart nor a later roster clears it. `stillframe trust-copy` clears it by writing the log anew, so a copy of that is a copy again. This is disk format 5.

A copy still tells others of its lock. No quorum is made of copies, so that is no worse than before, and intact disks need not wait for one more member.

| Option | Verdict |
|---|---|
| The log's own inode and time of creation | Misses `cp` over the existing files. The log alternates between two inodes, so every second checkpoint would match |
| The inode number alone | ext4 gives a deleted file's number to the next, and exFAT numbers files afresh at each mount |
| The time of last change alone | No copy keeps it, but the `chown -R` at a container's start would keep a fleet down after a blackout |
| The device number, or the path | They change with the order of disks, and in containers |
| Counting a copy as empty | Its first checkpoint would erase what may be the fleet's only data, before the operator could speak |
| Mustering once all n members answer | A fleet of one is all of its first roster |
| A period after which an idle disk is doubted | Needs a wall clock, and keeps an intact fleet down after a long blackout or a boot in 1970 |
| **An anchor, by its time of creation** | Chosen. Where there is no such time, it is the same file if either its inode number or its time of last change is |

These were weighed by reasoning, and only the last was built.

**Cost.** One empty file and two more syncs at each checkpoint. One command at each site, if so many are moved or restored at once that the rest have no quorum.

**Tests.** `tests/cluster/copies.rs`, `crates/kernel/tests/model/copies.rs`, and `.ci/checks/copies` on ext4 with and without times of creation, an overlay and exFAT.
The kernel's own exFAT driver was not run. Tests and faults that restore a copy to get an old disk now give the word.

## What neither node nor client can tell

An image or a snapshot of a disk keeps the file system's own records. A backup that release 0.3.0 or earlier wrote has no anchor. A model tester showed that `secret.used` can tell that one, unless the whole folder is restored, so it now does. exFAT through FUSE keeps nothing that `cp -a` cannot set.

Take a second run, with no change of the roster: the four stop when the images were made, start again, and the fifth site stays down. Each of the four has the same
disk in both runs, block for block, and hears the same from the same three. In the second they are n−f intact disks after a blackout, and must serve. So they serve in the first.
A rule that waits for the fifth gives up that promise. A clock does not help, since the second run's blackout can be as long.

A client that has seen the later roster knows better. But one that is new, or was off or restored too, holds the same state in both runs and gets the same signed answers. It must accept them in the second, so it does in the first.

**What a node can tell of an image is closed.** One such fact at any one of the quorum stops it, since that node shows its certificate to the rest (H7).

| The node has | Test |
|---|---|
| `roster.proof`, as when only `data/` is restored | `old_disks_that_start_first_after_a_blackout_wait_for_the_rest` |
| A current file | `an_old_disk_with_the_current_file_joins_no_quorum_of_an_earlier_roster` |
| The operator's file after a restart, which `submit` now makes current | `a_restart_leaves_out_a_refused_change_and_submit_then_makes_the_file_current` |
| A newer file with no certificate, once any member at its addresses answers. Until then it only doubts (H6) | `a_site_that_no_one_can_dial_tries_the_addresses_of_a_file_with_no_certificate` |
| A visit from any member, however long the history | `a_site_that_knows_no_member_catches_up_on_a_history_of_any_length` |

**A failed attempt.** Every log of 0.3.0 or earlier counted as a copy, and so did every log on a file system with neither times of creation nor generations. Intact fleets then stayed down: two tests in `tests/cluster/formats.rs` failed, and so did `.ci/checks/copies` on exFAT. It was reverted.

**Not used.** A copy of `roster.proof` in the machine's memory, as [first logs](first-log-believed-twice.md) have a note there. It would pass the script, whose blackout only kills
processes, but a real one clears it. A first log can be refused in any later boot, and a used one cannot.
Holding f down until every member has heard of a change would only put the run beyond f, with the same answers.

**Test.** `disk_images_serve_an_earlier_roster`, which is expected to fail.
