# Operations stalled for up to 30 s after one pause, and it has not been seen again

**Found by** a model tester, twice, among 40 nodes under load with every node running. Forty later tries did not show it. **The cause is still unknown.**

| Lead | What came of it |
|---|---|
| A peer that wakes reads `Skipping` after the `Subscribe` that followed it, and sends no bundles for a lease of 30 s | Forced between all 40 simulated members at once, after a pause of 13 to 40 of them. Five seconds later, no update takes 2.5 s |
| Pauses stretch the waits of a round | Real, and [fixed](slow-rounds-stretch-later-waits.md). It may have been the cause |
| A full UDP buffer loses cuts and shares during the pause | Not tried with real processes. The simulator's seeds mix pauses with loss, and now fail at 5 s |

**Test.** `a_long_pause_under_load_leaves_no_stall_though_notices_are_read_out_of_order`. It passed with no change, so it is a guard and shows no bug.

**It is no longer listed as a known issue,** since it has not shown after 0.2.0. In `stillframe-sim stalls paused`, with four of 13 members paused on and off, no call of eight seeds took a second.

**Later tries,** with real nodes on a busy machine. Each wrote 2 KB and scanned, with pauses of 0.5 s. Five times, 20 of 40 were stopped for 10 s. Of the 7,391 calls that began in the 12 s after those pauses, none failed, and none took over 0.8 s.
No UDP buffer overflowed, so the third lead stays untried. With 4 of 13 stopped five times, [no call failed](lateness-makes-work.md) at the others meanwhile, nor anywhere afterwards.
