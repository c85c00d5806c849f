# A restored light site takes its own value for a spare's

**Found by** a model tester. After `cp -a` of a backup over the folder, an update that came before the first scan got 504, "another process has written its slot". The next one worked.

**Cause.** The old [note of the last seq](late-update-undoes-standbys.md#at-a-light-site) was in the same file and of the same boot, so it passed for whole.

**Failed attempt.** A note whose time of modification differed from its time of change counted as a copy. That cured `cp -a`, but not `cp -r`. And `chown -R` parts those times too: a second model tester showed that an update which waited at the start then replaced a running spare's acknowledged value, in 2 of 2 runs. That is worse, so the change was reverted. `a_note_stays_whole_when_its_permissions_are_set` fails with it.

**Still open.** A restore in place, or a spell on 0.4.0 in the same boot, fails that one update. The folder then looks as it does after a spare has written, and to refuse is safe.

**Test.** `known_issue_a_note_that_is_restored_in_place_is_taken_for_whole` is expected to fail.
