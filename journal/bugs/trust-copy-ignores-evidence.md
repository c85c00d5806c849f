# `trust-copy` took a word that its folder disproved

**Found by** a model tester.

**How it showed.** Older archives were unpacked over four folders, and the operator ran `trust-copy`, as the status suggests. An acknowledged update was lost.

**Cause.** The later log's anchor was still in `data/`. The command did not look at it, and deleted it.

**Fix.** The command refuses, with no effect, if [a note of the log's length](restore-keeps-anchor.md), a later log's anchor or [the key's date](locked-folder-forgets-roster.md) shows a later run.
A node that starts on such a copy erases those signs, so it first makes `data/outdated`, and removes that once it has caught up.

Some second anchors are harmless. That of a crash in a checkpoint belongs to `log.next`. That of an older copy beneath the newest, as when a node is moved by two runs of `rsync`, has an earlier `reached.*`.
So has the log that `keygen` made on a new machine, which a first try took for a later run.
Another try ordered all those files by the clock, and a model tester set that back after a lost disk. Now only a file of the same unbroken series counts as earlier.
A folder of release 0.4.0 has no such file, so it is refused over an older copy or a first log of that release, and must be copied into an empty folder.

**What is left.** A restore that deletes the later files and attributes leaves no evidence.

**Test.** `the_word_is_refused_for_a_backup_over_a_later_log_until_the_node_has_caught_up`, and `tests::restores` in the store.

**Cost.** A fleet whose only data is old backups now needs `roster restart`, as the runbook has always advised.
