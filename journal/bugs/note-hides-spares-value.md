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

**Left.** A process with no note that catches up within 3 s still takes its first view for old, or every new spare would fail its first update. A disk image of a holder that still runs looks just like that holder after a power cut.

**Tests.** `waiting_update_replaces_a_holders_value`, `early_update_replaces_standbys_across_a_change`, `a_value_above_the_note_is_old_only_under_the_folders_own_take`, `a_take_of_this_process_hides_no_value_from_the_floor_on`, `a_take_is_its_own_only_to_the_folder_that_signed_it`.
