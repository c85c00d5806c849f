# After a start on an old disk, a node took its own value for a standby's

**Found by** a model tester, in [the audit](../audit-of-0.5.md), and again in the logs of wiped nodes among 600.

**How it showed.** The node warned that another process had written its slot, though none had. It then dropped waiting updates, and could answer `stale_ticket`, `writer_forgotten` or 503.

**Cause.** The old disk's note is from before the node's last take, and so looks like another folder's (R24).

**A failed attempt.** A copy of the note in the machine's memory cured it within one boot, but [let a waiting update replace a standby's value](../keeping-a-slot.md), and gave a wiped standby its rank back.

**Fix.** The note [now has the slot's newest value](note-hides-spares-value.md), which hides no later one, whoever noted it. That seq alone is also kept beside `data/`. Takes and ranks stay on the disk.

**Left.** A whole folder that is restored is the very state of a copy whose original has gone on, so no rule can tell the two apart. The same holds for a restored `data/` in a folder that takes no other file. The node then drops what waits, which is safe, and its warning names both causes.

**Tests.** `old_disk_passes_for_a_standby`, `the_newest_value_is_known_after_the_disk_is_lost`.
