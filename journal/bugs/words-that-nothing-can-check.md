# A wrong word of the operator's lets old disks vote

**Found by** reading, and shown on real processes for `trust-copy`.

**Cause.** `trust-copy`, `first-start`, `roster begin` and `roster restart --stopped` each state what no node can see: that no newer disk, or no running node, exists elsewhere.

**Fixed so far.** The first three refuse when the folder or the machine [disproves the word](restore-keeps-anchor.md).

**Why no fix is left.** Take a backup that is restored to a new machine. Its files are the same whether or not the lost machine ran on afterwards, and the command is needed only where no quorum can be asked.
If it did not run on, the command must work, or no fleet could return from its backups. So it works in both cases. In the same way, a site that is cut off looks like one that was stopped.

**Test.** `wrong_word_lets_old_disk_vote`, which is expected to fail.
