# A moment's full disk misled the bridge's next run

**Found by** a model tester.

**How it showed.** A breaker was opened, closed, and opened again while the bridge restarted. The slot kept "closed", and an error named the topic.

**Cause.** After one failed write the bridge saved no more notes. The next run took the stale file's last payload for one that the broker might never have replaced.

**Fix.** Refused notes are written later, and opening the file needs no room. And if the notes lack a message that the slot marks as retained, that one counts as having replaced all before it. That does not hold after a boot: a power cut can lose the note of an unretained message before its survey has corrected the mark, and the first fix then set the topic back.

**Test.** `notes_that_the_disk_has_refused_are_written_later`, `a_stale_diary_is_no_worse_than_none`, `a_diary_opens_where_no_copy_of_it_can_be_made`, `notes_that_a_power_cut_has_lost_do_not_let_an_old_message_back`.

**Cost.** Up to 10 MB of memory while the disk is full. If it is full just when the file is shortened, no notes are saved until the next shortening or run.
