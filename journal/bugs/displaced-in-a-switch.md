# After a second switch to wire version 9, a node took its own value for a standby's

**Open. Found by** `stillframe-sim run SEED 1 --changes --switches`, with seeds 200083, 200279, 200280 and 200575. No second copy runs in them.

**Cause.** It is in the product. A folder's note (R24) moves only under version 9. All four seeds take these steps:

1. A voter notes its take under version 9.
2. The fleet goes back to version 8, and the voter writes a value. Its note stays.
3. The fleet goes to version 9 again. The voter restarts during that change, so its first view brings that value as a new one.
4. The value is of a later roster than the note, so `Heritage::is_anothers` says that another folder wrote it.

**Effect.** The node drops the values that wait, whose calls end with an unknown outcome. It voids its tickets and writers, warns of another process, and goes on.
This path acknowledges nothing and changes no view, so by the code it loses no acknowledged update and gives no wrong answer. It needs a note from an earlier time under version 9, so a first upgrade is free of it.
Light sites use the same rule, and were not tried.

**A fix that was tried.** In `Owner::look_for_others`, call `note_view` under version 8 too if the folder has a note. All four seeds then pass.
It was not kept, because it makes R24 drop less. Version 8 has no takes, so a standby's value under the same roster as the note would pass for the folder's own, and an update that had waited could replace it. Today's error is on the safe side.
An exact fix would note the seqs that the folder signs under version 8. A folder that 0.4.1 has run meanwhile would still have an old note.

**Test.** `known_issue_a_restart_in_a_second_switch_fails_early_updates`
