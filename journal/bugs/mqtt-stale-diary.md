# A moment's full disk misled the bridge's next run

**Found by** a model tester.

**How it showed.** A breaker was opened, closed, and opened again while the bridge restarted. The slot kept "closed", and an error named the topic.

**Cause.** After one failed write the bridge saved no more notes. The next run took the stale file's last payload for one that the broker might never have replaced.

**Fix.** Refused notes are written later. And if the notes lack a message that the slot marks as retained, that one counts as having replaced all before it.

**Test.** `notes_that_the_disk_has_refused_are_written_later`, `a_stale_diary_is_no_worse_than_none`.

**Cost.** Up to 10 MB of memory while the disk is full.
