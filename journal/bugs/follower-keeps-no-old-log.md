# A site that followed a restart by itself kept no copy of its old log

**Found by** a model tester, who read it in the code. A test on real processes confirmed it.

**How it showed.** A site that was not salvaged, and ran no `begin`, may hold updates that the restart lacks. It dropped them once it had the restarted fleet's view.

**Cause.** Only `begin` made `log.before-restart`.

**Fix.** A node that enters a roster past a restart has its disk thread copy the log before the next write.

**Test.** `a_fleet_that_lost_too_many_disks_restarts_from_the_newest_view`.

**Cost.** One copy of the log for each restart.

A model tester then found that with a stale file in a read-only folder, every start made a copy: the restart was looked for past the file's roster, and not the log's.
The test is `a_start_with_a_file_from_before_the_restart_keeps_no_further_log`. A copy that does not fit still stops the node, but no longer leaves its part behind.
