# A restart carried out a refused change without a word

**Found by** a model tester, on real processes.

**How it showed.** `retire 1` was signed, and `submit` refused it, since two sites had lost their data. A restart on that file retired slot 1, and its summary did not say so.

**Cause.** A restart follows the file's last roster, and its summary compared it only with that.

**Fix.** The summary begins at the newest roster that a view or the file shows to have been in force.

**Test.** `a_restart_lists_the_signed_changes_that_it_carries_out`.

**Cost.** None.

**The rest.** The operator still had no way to restart without that change, since `withdraw` needs a quorum. Now a 503 to a change's first submission puts the file's
`unsubmitted` back, which also spares its readers the doubt of H6, and adds `refused`. A restart leaves such a change out, unless it is given `--with-refused`.
It does not take the change's number: if another copy of the file had been submitted, seqs would be used again. It signs an empty change in that place, and
the check for a roster that could serve beside it covers the refused one too. The test is `a_restart_leaves_out_a_refused_change_and_submit_then_makes_the_file_current`.
It costs a roster number for each change that is left out, and other commands in the folder now wait for a `submit`'s answer.

A model tester then found three faults in that. A 403 before the 503 left the change as submitted, so any refusal but a 409 now counts. The empty change was the very one that
`withdraw` signs, so a withdrawn restart still followed from it: it now names the present operator key instead. And where the refused change had come into force from a copy,
the key would sign no second restart: on a file that proves this, it now signs one with the next number. The tests are
`a_restart_that_left_a_change_out_can_be_withdrawn` and `a_restart_that_left_out_a_change_in_force_can_be_signed_again`.
