# An empty file was staged as the next release

**Found by** a model tester. `upgrade stage` took a file of 0 bytes, as a failed copy leaves, and the switch took every site down.

**Cause.** The check was the exit status of `roster show`, and the shell runs an empty file with success.

**Fix.** The program must also print the roster.

**Test.** `armed_sites_switch_at_the_time_and_a_cancelled_one_does_not`. **Cost:** none.
