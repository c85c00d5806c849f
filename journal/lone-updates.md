# Updates that come one after another

**The problem.** Among 16 quiet nodes, a client that waits for each acknowledgment got one in 10.9 ms, against 32.3 with 0.3.0. The aim was a third.

The nodes' stage timers showed four checks of a sum in turn, of about 1.2 ms each. A collector checks the seal, and then the voters do. The owner collects its own votes, but the next cutter
still waits for a collector's check of the certificate and then for its own. Syncs take 1.4 ms, and the rest is signing and seven hops.

**Chosen (9ba1912a): every voter adds up the shares for itself,** as in a fleet of up to 12. That leaves two checks. Each share then goes to all voters and not to four, so it is done only where it pays:
up to 24 voters, while each wave has one entry and rounds end under 30 ms apart. The collectors still send their sums to all, so voters need not agree on whether that holds.

These are the medians of `scripts/bench/lone` in ms, from four runs in turn on a 32-core machine, with no link-time optimisation.

| | Before | After |
|---|---|---|
| 16 nodes | 9.8, 10.7, 11.2, 10.6 | 9.0, 9.1, 8.9, 9.3 |
| 24 nodes | 12.7, 11.9, 11.9, 12.8 | 9.8, 10.6, 9.9, 10.6 |
| The machine's processor seconds for both | 95 to 101 | 119 to 124 |
| 16 nodes, on a host that was starved | 10.4, 12.4, 17.9, 10.9 | 16.9, 9.3, 10.5, 11.8 |
| 24 nodes, on that host | 21.2, 12.5, 12.6, 12.2 | 9.5, 18.2, 17.8, 11.4 |

So it takes a seventh from the wait, for a quarter more processor time while such a client runs. On the starved host no gain showed.

**What failed.**

- The first draft did without it while there was an incumbent. It then stayed off in about half of the runs, and gave 8.8 to 10.8.
- We took the least gap between lone waves, 7.5 ms, for the next limit. With 5 ms that draft gave 8.9, 9.6 and 11.2, so the gap stays.

**Open.** In some runs of either build, p99 is about 40 ms where it is otherwise 14. Perhaps a few updates are taken for a stream, and wait for a whole wave's gap. We did not trace that.
