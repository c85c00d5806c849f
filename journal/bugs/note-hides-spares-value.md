# A folder's note hid its spare's later value

**Found by** a model tester, once, [beside another change](../keeping-a-slot.md). Reading the rule then gave three more ways. All four were shown on real processes, on 0.5.0 too, at light sites and followers, and the last at a voter.

**How it showed.** A site starts while it is cut off, and gets an update with a long timeout. Its spare saves a later value. The line comes back, and the update replaces that value, with 200 for both.

| The folder | Why the spare's value passed for old |
|---|---|
| Ran idle beside the spare | Its note had moved past the spare's take |
| Was copied from the spare while that ran | It took the spare's take for its own |
| Is new, or can take no file | With no note, all in the first view counted as old, however late that came |
| Held the slot, and the roster has changed since | A change clears the spare's take |

By reading, so did a later take that had written nothing, and an own take that never landed.

**Cause.** The note was one seq, and a value was another folder's only if a view showed a take between the two (R24). So whatever hid that take made the value old.

**Fix.** The burden of proof is reversed. The note has the seq of the newest value that the folder has signed or seen, and any higher value overtakes the updates that wait.
That seq says only that some call began before this process did. So it is true in any copy of the folder, and a second copy of it can be kept beside `data/`.

It is written for each value and never synced, so it lags after a power cut. A value is therefore also old under the folder's own last take, which is synced. That counts only in the file that the take was first written to, and only below the process's floor.
With no note at all, a process that is over 3 s old when it first sees a value drops what waits.

**Not chosen.** To sync the note for each value, which would add a sync to every update. To note a bound ahead of the values, which would hide a spare's below that bound.

**Cost.** Two unsynced writes of 80 bytes for each value, on a thread of their own, and one more sync for each take. An update that has waited since before its node caught up gets 504, and early tickets are void, in these further cases:

- The folder is new or read-only, the slot has a value, and catching up took over 3 s.
- The folder was copied before the slot's last value.
- The roster changed while the site was off, after a power cut or since it last ran 0.5.0.

**Tests.** `waiting_update_replaces_a_holders_value`, `early_update_replaces_standbys_across_a_change`, `a_value_above_the_note_is_old_only_under_the_folders_own_take`, `a_take_of_this_process_hides_no_value_from_the_floor_on`, `a_take_is_its_own_only_to_the_folder_that_signed_it`.

## Four more ways

Each was then shown on real processes, with 200 for both calls. The first two had been left on purpose, the third was a lead, and a model tester found the last.

| The folder | Why the spare's value passed for old | Now | Script |
|---|---|---|---|
| Is a disk image of the running spare | The note had the same inode and birth time, so the spare's take was its own | The note's name has the boot and the device too | `disk_image_replaces_spares_value` |
| Is new or read-only, and catches up within 3 s | With no note, the first view counts as old | **Open** | `new_folder_replaces_spares_value` |
| Outlived a restore of every `data/` | The note was above the seqs that the fleet used again | A note at or above the process's floor is dropped, with the updates that wait | `set_back_hides_spares_value` |
| Signed a take that never landed | The spare's take had the same seq | The note has the take's digest | `lost_take_hides_spares_value` |

**Cost.** An image looks just like its original after a power cut, so the two now fare alike. If the cut cost the note a value, an update that comes before the node has caught up gets 504, and early tickets are void. A crash or a clean reboot costs nothing.

**The attempt at a new folder.** With the 3 s set to none, the script holds. But a process with no note cannot tell a value from before its start from one of a moment later, since no entry has a time.
So the first update of each new spare, and of a node on a new disk, failed with no other copy running. Three fault tests demand that it is saved: `an_early_value_gives_way_only_to_one_from_another_folder`, `a_displaced_voters_updates_end_and_leave_the_standbys_value` and `a_take_adds_no_round_to_those_in_which_a_voter_catches_up`.
That would fail a call after an ordinary fault, to order two calls that overlap at two running copies. It was committed and taken back. Left to try: to open the client port only once such a process has caught up.

**Also left,** by reading. A copy of a running spare of 0.5.0 takes that spare's take for its own, as that release notes nothing else.

**After a set-back,** a model tester showed two more ways, and both are **open.** The fleet passes the note again while the update waits, which 0.5.0 survived (`passed_set_back_hides_spares_value`). Or the roster changes meanwhile, which 0.5.0 did not (`change_after_set_back_hides_spares_value`).

The attempt (2fb2c827) also dropped a note that is above the slot's value while a take stands there that the note does not name. That cured the first script. But a crash that loses a last value looks the same whenever the note lacks the take, so seeds of 17 tests had a lone node blame another process, and it was taken back.
Asking that the note have a take did not cure the script, whose restored site had none. Left to try: to note a certified value's digest, which a set-back contradicts and a crash does not.
