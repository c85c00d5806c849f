# On full processors, polls took all the time and no round ended

**Found by** a model, with 600 nodes on [one machine](../one-machine.md). The simulator shows it among 40, with eight nodes on two slow cores.

**Cause.** The read thread goes before the driver. A late poll made further polls, so that thread took all that was left, and the driver ran for under a millisecond a second.
Once the driver does run, its waits follow pings, which the read thread answers promptly. So stand-ins followed each other twice a second, and each had every voter send its shares again.

**Fix, in part.** The scanner follows how late the driver is for its look at the board, which is due every 250 ms. While it is over 100 ms late, the scanner leaves ever more time between its asks,
up to 10 s, and asks no second hub. That gap at least halves each second once the driver keeps up.

**Test.** `every_operation_finishes_on_full_processors`. The figures are of `stillframe-sim measure -n 40 --nodes-a-machine 8 --work 15 --span 30s`, as median / longest in seconds.

| | Scans | Updates |
|---|---|---|
| Before | Most never end | None ends |
| The scanner holds back (kept) | 3.4 / 18 | 32 / 56 |
| And a quorum is taken to need 24 times the driver's usual lateness beyond 60 ms | 1.6 / 10 | 20 / 35 |
| The same beyond 20 ms, and the scanner gives no grace | 1.7 / 10 | 9.5 / 17 |

**Cost.** On a full machine a scan can wait 10 s for its poll, so that rounds can end.

**Failed attempts.** Waits that follow the driver's lateness, as in the last two rows, stop the stand-ins' storm. But with them, seeds with no liars stalled for up to 18 s. We take it that pauses and
clock jumps fed the measure, and that deadlines which were set meanwhile were kept. The gap was first counted from the open polls, so it was void whenever the last had been served.

**What was left.** The stand-ins still made work of lateness, which [a later fix](lateness-makes-work.md) took up. The simulator's threads have strict priorities, unlike real ones.
