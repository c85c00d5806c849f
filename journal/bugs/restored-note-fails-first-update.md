# A restored light site took its own value for a spare's

**Found by** a model tester. After `cp -a` of a backup over the folder, an update that came before the first scan got 504, "another process has written its slot". The next one worked.

**Cause.** The old [note of the last seq](late-update-undoes-standbys.md#at-a-light-site) was in the same file and of the same boot, so it passed for whole.

**Fix.** A note whose time of modification differs from its time of change counts as a copy.

**Test.** `a_note_that_is_restored_in_place_is_not_taken_for_whole`.

**Cost.** The first update after such a restore, or after `chown -R`, waits up to 3 s.

**Left on purpose.** A restore that keeps no times, or a spell on 0.4.0 in the same boot, still fails that one update. The folder then looks as it does after a spare has written, and to refuse is safe.
