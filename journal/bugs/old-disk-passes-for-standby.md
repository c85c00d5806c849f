# After a start on an old disk, a node takes its own value for a standby's

**Found by** a model tester, in [the audit](../audit-of-0.5.md), and again in the logs of wiped nodes among 600.

**How it showed.** The node warned that another process had written its slot, though none had. It then drops waiting updates, and can answer `stale_ticket`, `writer_forgotten` or 503.

**Cause.** The old folder's note is from before the node's last take, and so looks like another folder's (R24).

**Fix.** None: this is open. No update that was acknowledged is lost.

**Test.** `old_disk_passes_for_a_standby`.

**A failed attempt.** A copy of the note in the machine's memory cured it within one boot, but [let a waiting update replace a standby's value](../keeping-a-slot.md).
