# A node whose disk was briefly full never saved the new roster

**Found by** a model tester. A light site followed two changes on a full disk, and served on after that was freed. After a restart it was under the old roster, and found no voter.

**Cause.** A failed write of `roster.toml` was only logged, at guests and at voters.

**Fix.** Both try again each second. They first read the file, so that they replace none that the operator has copied there since.

**Cost.** A node whose folder is read-only reads the file once a second after a change.

**Test.** `a_roster_that_the_folder_refused_is_saved_later`
