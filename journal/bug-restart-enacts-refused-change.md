# A restart carried out a refused change without a word

**Found by** a model tester, on real processes.

**How it showed.** `retire 1` was signed, and `submit` refused it, since two sites had lost their data. A restart on that file retired slot 1, and its summary did not say so.

**Cause.** A restart follows the file's last roster, and its summary compared it only with that.

**Fix.** The summary begins at the newest roster that a view or the file shows to have been in force.

**Test.** `a_restart_lists_the_signed_changes_that_it_carries_out`.

**Cost.** None.

**Not done.** A way to restart without that change. `withdraw` needs a quorum. A restart that took the change's number could use its seqs again, if another copy of the
file had been submitted.
