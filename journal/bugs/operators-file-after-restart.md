# After a restart the operator's file never became current, and let a restored site serve the old roster

**Found by** a model tester, on real processes.

**How it showed.** Three of four sites were restored from before a restart. One was given the operator's file, and answered a stale scan.

**Cause.** Only `submit` and `withdraw` put a certificate in that file, and a node refused any restart that was submitted. With no certificate the site was only in doubt (H6),
which the other old disks ended.

**Fix.** A node that is under the restart answers `submit` with its certificate. That is the procedure's last step, and `roster restart` says so.

**Test.** `a_restart_leaves_out_a_refused_change_and_submit_then_makes_the_file_current`.

**Cost.** One more command.

**Not used.** A node that never serves while its file lists a restart with no certificate. A restart that was signed and called off would then keep a healthy fleet down after a blackout.
