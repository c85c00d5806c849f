# A late request undid a standby's update

**Found by** a model tester, who read it in the code beside [a bug that showed](reservation-undoes-standbys-update.md).

**How it showed.** In tests of the kernel and the server, and for `keep` on real processes. A node is cut off, the roster changes, and a standby saves a value. The original then signs an update that has waited all along,
or takes a ticket or a writer from before, or queues its last value again for an overtaken ticket or an opening with `keep`.

**Cause.** A process looked for another's entries only from its floor on, and takes a new floor under each roster.

**Fix.** It remembers its first floor (R2). At another's entry from there on, a light site stops. A voter drops the values that wait, and its server begins a new run, as in a restart.
Before its first floor a process can tell nothing. So once it has caught up, it saves no value on an earlier ticket that is over 2 to 3 s old, and keeps no value whose update had failed by then.

**Not chosen.** To stop a voter too. One that served an ended roster from a restored disk sees just the same, and must go on (H12).
Early tickets first lapsed even before the node had caught up, which failed a client's backlog of large values. They were then refused even where they could be superseded, which the audit caught.

**Tests.** `two_processes_that_run_in_turn_undo_nothing_of_each_others`, `a_value_that_has_waited_since_before_a_standbys_is_dropped`, `nothing_from_before_a_standbys_update_is_queued_after_it`, `what_was_given_up_before_the_node_caught_up_is_not_queued_after_that`.

## Before the first floor

**How it showed.** On real processes, a voter started while it was cut off, and got an update with a long timeout. Its standby saved a value and stopped. The update then replaced that.

**Fix (R19).** A voter whose key a peer has met elsewhere signs nothing until it has caught up. If the slot then has an entry from after its disk's last vote, and the process is over 3 s old, its server begins a new run, and no waiting value is signed.
A first try went by how long values had waited in the core. A model tester showed that a client's floor holds them in the server instead.

**Tests.** `early_update_replaces_standbys`, `early_command_replaces_standbys`.

**Cost.** A reboot looks like another place. So such an update also fails if the machine's last entry was certified only after its last vote, or if it has lost its disk.

## At a light site

A light site had neither sign, so it saw the same as after a plain start with no line, where the update must be saved.

**Fix.** It notes each seq that it signs in `data/last-seq`, with no sync. If its first scan shows a value above that, it drops what waits, by the same code as a voter.
That holds at any age if this very file was written in this boot. Any other note counts only after 3 s, or every new spare would fail its first updates. Sparing all young processes was tried, and a model tester had a running spare's update undone.

**Tests.** `early_update_replaces_light_spares`, `only_a_note_that_must_be_whole_fails_the_updates_of_a_young_process`.

**Cost.** A write of 40 bytes for each entry. After a power cut, or from a folder that is new or read-only, an update that has waited for a first scan which took over 3 s can fail with 504. After a return from a spare, so does any that comes before the first scan.

## An empty slot, and a spare that was running

**Found by** reading, and then shown on real processes. A spare did not wait if the slot had never had a value, so it could pass a young original. One that was running signs on its last view, and so below the original's floor, where R2 takes the entry for a predecessor's.

**Fix.** A site with no note of this boot waits at an empty slot too. It compares every view with its note until one shows its own value, and cancels updates that the core already has.

**Tests.** `early_update_replaces_first_value`, `waiting_update_replaces_running_spares`, `a_value_that_lands_after_the_first_scan_overtakes_updates_unless_this_folder_signed_it`.

**Cost.** A new light site's first call waits up to 3 s. A spare's first update gets 504 if the original saved one more value after the spare's first scan.

## Left

A spare that already runs can write while the site's entry is on its way, which nothing can call back. It can also write before the first scan of a site that has just rebooted, which sees what every new spare sees.
There is also a voter that catches up through peers which never met its standby, or have restarted since (`early_update_misses_unmet_standby`). The two updates overlap in time, so scans stay linearizable.

The commit "Try taking every voter's key to have been elsewhere" went by the disk alone. `.ci/checks/open -k unmet` then held. But its control, with the voter's `data/` deleted and no standby, lost the waiting update, which is saved today. Lost disks are far commoner.

## By the disk, if it has voted

That try failed only for a disk with nothing on it. So a voter whose disk has a vote now needs no peer's word, if the slot's value is over a round past that vote. A process that began under wire version 8 keeps this rule when the fleet switches before it has caught up.

**Tests.** `early_update_replaces_standbys_under_version_8`, `early_update_replaces_standbys_across_a_switch`, `a_disk_or_a_note_tells_of_a_standby_that_no_peer_has_met`.

**Cost.** Under version 8, updates that have waited over 3 s for a start also fail with 504 on an old disk, or at a voter that had written without voting.

## An empty disk

Under version 8, a voter with an empty disk, whose peers had not met its standby, still could not tell. Nor could one that had left the rounds, since it signs with no votes.

**Fix.** Both go by [the note of the slot's newest value](note-hides-spares-value.md), which is also kept beside `data/`. So the try that failed above now holds for every voter, and its control is saved.

**Test.** `early_update_on_an_empty_disk_replaces_standbys`.

**Cost.** Updates that have waited over 3 s for a start fail with 504 if the whole folder is new.

**Left.** Two copies that run at once have no takes under version 8, so they can both stop or sign one seq.
