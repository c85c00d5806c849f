# Tests that failed by chance

Two of three runs of `.ci/run` on one commit failed, each in another test on real processes. A test is never run again until it passes,
so each failure was traced to its cause.

## Floors outlived the test

`formats::any_quorum_since_format_5_has_every_claim_and_serves_its_guests` failed once in CI. The first guess was a race between a light site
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

## Looking for more

With those two cured, the suite on real processes passed nine runs of nine, at load averages of 80 to 1,500. So a library was preloaded into every process to force rare orders. It changed no test.

| What it forced | Runs | What failed |
|---|---|---|
| A third of the processes lag at random, by up to 300 ms in a wait or a sync | 1 | Two tests that expect a reason for a timeout |
| The same, by up to 700 ms | 3 | Two of those, once each. A slow member was not named, twice. Cases that shared a thread. A load of one second showed no stale scan. `roster apply` passed its 5 s once, at a load average of over 700 |
| Half of the nodes start 2.5 s late | 1 | A change was submitted before its new site listened |
| One numbered node's syncs take 150 to 300 ms | 1 | A slow member was not named, since a second one now slowed every round |
| One numbered node's turns take 80 ms more | 1 | Nothing |

Three causes were cured.

- **A submission raced with a start.** `a_founders_backup_does_not_serve_its_first_roster` started a second site and submitted its roster at once. A node waits 1.5 s for its partner.
  The test now waits until the site listens. With every start 2.5 s late, it failed before and passes now.
- **Cases shared a thread.** Two tests joined several cases whose commands block, so one case's commands used up another's 30 s. Each case now has a thread.
- **A paused node went on answering.** This was found by reading. SIGSTOP goes to one thread, and the rest run until that gets a core. With its main thread starved,
  a node answered 20 of 20 requests that were sent after the signal. The rig now waits for the stop, after which it answered none.

The rest are limits of time, and those were left as they are. A client tells the node to give up a tenth early, and at most 250 ms, so that the node's reason arrives.
With that margin taken away, nine Rust tests fail. Theirs is 50 to 250 ms. Slowing the client's clock in those tests would have made them steady, but it would also have let a late node pass.
They now run on a quiet machine, with the tests of slow members and of one-second loads. A plain `scripts/test` still runs them among the rest.

No two steps of CI were found to share a port, and apt is already called under a lock. Semaphores that libfaketime leaves behind do no harm. No expected failure on real processes is strict.

## Compilers and simulations go first

CI ran every step side by side, with the compilers and simulations at a low priority. That was too little, since a node's driver and disk threads give up five steps of priority themselves.

| In three runs of that CI | Side by side | In the steps that ran alone |
|---|---|---|
| A load generator's lateness, p99 | 6 to 31 ms | 2.2 to 2.4 ms |
| The longest update among 13 nodes with liars, under a light load | 0.3 to 1.3 s | not run |

A probe with the driver's priority ran beside other compilers and simulations, at a load average of 80 to 200. In 233 spans of 5 s, it was over 100 ms late in 16, and over 250 ms in 5.
Its longest sync took 0.6 s. So the load is no danger to the usual limit of 30 s, but it is to any below a second. Neither failure of CI came from it.

CI now runs what only computes first, then what runs in real time, and last what needs a quiet machine. To win back time, a flood starts its cluster while the one before has the machine.
That took the suite on real processes from 405 s to between 139 and 205 s.

The first run in this order passed, in 1,169 s against about 600 before. Other work shared the machine, and the computing took 703 s of that.
Its longest updates among liars took 0.14 and 0.34 s. But the load generators were still 8 to 14 ms late, since the real-time steps load each other. So that one run shows no clear gain but for the tests that now run alone.

## The check of wear had little room

`.ci/last/disks` once measured 292 KB/s, of the 300 that it allows. Four more runs gave 282 to 286 at the node with the shortest log, and 249 to 276 at the rest.
The check makes checkpoints 32 times as often as the default, so by arithmetic they are a quarter of that, and one more in its 10 s adds about 8 KB/s. It also divided by 10 s, however long its samples had taken.

It now divides by the time that has passed, and measures for 30 s. The limit and the load are the same, and so is the mean, which is only about 5% below the limit.

Three more causes have files of their own: [the checker's choice of a promise](bugs/stale-scans-under-another-promise.md), [a slow member that was not listed](bugs/slow-disk-is-not-listed-as-slow.md) and [a lock that a child kept](bugs/child-keeps-folder-locked.md).
