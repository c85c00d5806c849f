# One error in a checkpoint made an intact log count as a copy

**Found by** a model tester, who failed one `unlink` of a real node with EIO.

**How it showed.** The node stopped, as it should. At its next start the whole log counted as an outdated copy, and `trust-copy` refused it.

**Cause.** A stopping node notes how far its log has come. After a checkpoint that failed half way, it noted the old log as the latest, or the old log's length as the new one's.

**Fix.** From the moment that the new log may take the name until it is confirmed, the node has nothing to note. Such a stop leaves what a crash would.

**Test.** `a_stop_after_a_failed_checkpoint_leaves_the_log_no_copy`.

**Cost.** None.
