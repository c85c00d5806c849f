# A change that was never submitted kept a healthy fleet down after a blackout

**Found by** a model tester, on real processes.

**How it showed.** Four sites were given a file that added six more, or re-keyed one. Nothing was submitted. After a blackout nothing served, with every disk intact.

**Cause.** A node whose file is ahead of its disk musters only once enough members of each later roster have denied it (H6). Those members did not exist. A node with an
empty `data/` waited for the file's last roster in the same way.

**Fix.** A signing command counts its change in the file's `unsubmitted`, and `submit` takes it off the count before it sends it. Such a change raises no doubt, and an empty
disk does not wait for it. The doubt stays for a file that cannot tell: that of an earlier release, of a `submit` that timed out, or with a restart.

**Test.** `changes_that_were_never_submitted_stall_no_recovery`. Its earlier form, which starts the six new sites, goes on with a file that cannot tell, as
`changes_that_may_have_been_submitted_are_ruled_out_by_their_members`.

**Cost.** A copy that was taken before `submit` is not the current file, and does not keep a restored site from an earlier roster.

**Wrong guess.** That a missing certificate could stand for "never submitted". Files of earlier releases have none, and would have lost the protection that they have.
