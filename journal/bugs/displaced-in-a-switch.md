# After a second switch to wire version 9, a node took its own value for a standby's

**Found by** `stillframe-sim run SEED 1 --changes --switches`, with seeds 200083, 200279, 200280 and 200575. No second copy runs in them.

**Cause.** It is in the product. A folder's note (R24) moved only under version 9. All four seeds take these steps:

1. A voter notes its take under version 9.
2. The fleet goes back to version 8, and the voter writes a value. Its note stays.
3. The fleet goes to version 9 again. The voter restarts during that change, so its first view brings that value as a new one.
4. The value is of a later roster than the note, so `Heritage::is_anothers` says that another folder wrote it.

**Effect.** The node drops the values that wait, whose calls end with an unknown outcome. It voids its tickets and writers, warns of another process, and goes on.
This path acknowledges nothing and changes no view, so by the code it loses no acknowledged update and gives no wrong answer. It needs a note from an earlier time under version 9, so a first upgrade is free of it.
Light sites use the same rule, and were not tried.

**Fix.** Under version 8, a note moves to the first entry that the folder signs under each roster. That is one small write for each roster. All four seeds pass.

| Option | A standby's value of version 8, seen first under version 9 |
|---|---|
| Forget the note under version 8 | Always passes for the folder's own. So does a value under the next take |
| Move the note with each view | Passes for the folder's own if the folder ran under that roster at all |
| **Move it when the folder signs** | Passes only if the folder wrote under that roster too |
| Note every seq that it signs | Never passes. But that writes a file for each update, and a note that lags brings the bug back |

**Cost.** Where the folder and its standby both wrote under one roster of version 8, an update that has waited since the node's start may replace the standby's value, as after a first upgrade, when there is no note. The two calls overlap, so either order is right. `early_update_replaces_standbys_across_a_switch` showed it on real processes, until [the disk came to tell](late-update-undoes-standbys.md#by-the-disk-if-it-has-voted).
A folder that 0.4.1 has run meanwhile still has an old note, and fails its first waiting updates once.

**Tests.** `a_restart_in_a_second_switch_displaces_no_one`, and `an_early_value_gives_way_to_one_of_version_8_only_if_that_is_from_another_folder` in the model check.
