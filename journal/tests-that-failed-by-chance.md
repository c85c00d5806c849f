# Tests that failed by chance

Two of three runs of `.ci/run` on one commit failed, each in another test on real processes. A test is never run again until it passes,
so each failure was traced to its cause.

## Floors outlived the test

`formats::any_quorum_of_format_5_has_every_claim_and_serves_its_guests` failed once in CI. The first guess was a race between a light site
and its voters. Run 160 times on one machine, it failed 147 times, nearly always towards the end, and always because a command had seen a later round.

The commands keep their floors in the user's home, by address and cluster. A fixture is the same cluster each time that it is restored, and
the tests draw from 250 blocks of ports. So each run left a floor that a later run on the same port would meet. The product was right to refuse:
that cluster had gone back.

Tests now start the commands through one function, which keeps the floors in the test's own folder, and each step of CI has a folder of
its own too. With the same home, 40 of 40 runs passed. Turning the floors off would also have worked, but the tests would then no longer use the commands as users do.

## A log was too short to be damaged

`disks::a_file_that_cannot_be_read_is_repaired` makes a log unreadable past byte 512, and expects the node to report damage. A node can be ready with
433 bytes synced, and the other three can save its update without it. If it was killed before its next sync, the unreadable part was a torn tail, and the
node rightly reported none. With syncs held back, the test failed in exactly the 5 runs of 12 that had such a log.

Another node is now down during the update, so the update needs this node's sync. The fault and the assertions are unchanged.
