# A follower whose disk hung stopped serving at the next change of the roster

**Found by** a model tester. A follower needs no disk, yet after any change its calls failed as "too busy", while `/healthz` said 200.

**Cause.** It wrote and synced `roster.toml` on the one thread that drives it.

**Fix.** A thread of its own writes the file, and tries again after a failure. The driver waits for the first try, so that a sound disk has the file before any answer under the new roster, but for a second at most.

**Tests.** `a_follower_whose_roster_file_hangs_serves_under_the_next_roster`, `a_follower_takes_its_new_role_once_its_folder_takes_the_roster`.

**Cost.** One more thread that sleeps. A guest still reads its file on the driver's thread when its role has changed, and saves a proof of equivocation there.
