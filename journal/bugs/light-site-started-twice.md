# A light site that was started twice lost its key

**Found by** a model tester. Two processes ran on one folder, with different ports. Both signed one seq, and the site was marked `equivocated`.

**Cause.** The lock that guards a voter's key is on its `data/`, which a guest lacks.

**Fix.** A light site locks its folder. It warns and runs on if the file system has no locks.

**Test.** `a_second_process_on_a_light_sites_folder_is_refused`.

**Cost.** One open file.
