# Telling the core whether its link has room

**This design lost, and is not in the product.** `6a9206ce` has its code. It was not built again after its last rebase.

**Problem.** The core guesses in five ways whether its link is full, and several known stalls come from those guesses.

**Design.** A module with no I/O noted the bulk written to each peer, and read from TCP, or from the simulator, what was still unacknowledged. Its report was how long the bulk for half of the recipients had queued.
An owner signed as soon as its link had drained. A queue was forgotten after 3 s, or once bulk passed three times as fast. Tracers, pilots, echoes and the guess from late bundles were deleted.

The figures are simulated seconds: the median seed, then the worst. Tracers had 8 seeds and the new design 6. Waves changed between the two, so small differences mean nothing.

| Case | Tracers | Acknowledgments |
|---|---|---|
| 16 members write 16 KB on 2 Mbit/s: the median update | 10.2 / 14.1 | 4.1 / 5.1 |
| The same: the longest | 25 / 34 | 10 / 35 |
| With 64 KiB: the median | 22 / 30 | 28 / 29 |
| The longest wait from 5 s after links clear: round trips of 600 ms | 6.4 / 7.2 | 4.9 / 7.2 |
| The same in a bare quorum | 4.7 / 6.4 | 3.6 / 4.0 |
| The same after links that kept changing | 2.1 / 2.9 | 4.9 / 6.1 |

**Why it lost.** Four fault tests of full and cleared links failed, one with a wait of 24 s. Six other settings of its waits still failed two to four.
Tracers leave links idle about half of the time, and that is the room in which a member that fell behind catches up. With links kept full, the rounds outrun it.

**Wrong guesses.** We expected the sender's measure to replace the fetcher's `backlog` too. Without that, some updates never ended: a member that is behind sends little, so its own link shows no queue.
Holding requests while the link is full, giving up sooner on a peer whose connection is lost, and larger chunks after a slow answer gained nothing. The guess from late bundles made no clear difference.

**Tried again,** with answers that overtake bundles and with no `backlog`, it [lost to tracers that travel both ways](tracers-both-ways.md).
