# An overload went on after its load had fallen

**Found by** a model, in the simulator. Of 62 voters, 20 were dead and eight had a sixth of the usual processor time. After 15 s at the full rates, the load fell to a fiftieth, which that fleet serves in half a second.
No call succeeded in the 12 s that were watched.

| Cause | Fix |
|---|---|
| Only a scanner whose own processor was full held back. The healthy ones hedged and asked every voter directly, which made eight times the usual questions | Once its polls have stalled for 1.5 s, a scanner leaves up to 500 ms between asks, shares hubs' turns, and asks directly a sixteenth as often |
| Every stand-in reminded the missing voters twice a second, and each reminder cost those four shares | In a round that stays open, all stand-ins together remind no more often than four collectors would |

**Tests.** `crates/sim/tests/surges.rs` has clients that give up after 5 s, and wants no call to fail that begins 5 s after the fall. In its bare quorum, that took 8 s with only the second fix.

**Cost.** In a long stall, a lost share is asked for again later, by up to a quarter of the stall.

**Failed attempts.** Holding back after 1 s made updates miss their timeout when relays had died. Holding back after 3.5 s gained almost nothing.

**Left.** These are the seconds from the fall until calls succeed again, each from one seed, after 15 s of overload.

| Fleet | Seconds |
|---|---|
| The one above, in a draft of the fix | About 6 |
| 40 voters whose clients ask for five times the full rates, at `--work 8` | 6 |
| 104 voters on three slow cores | 6 to 8, and it barely serves the light load at any time |
| 100 voters on 1 Mbit/s, which stand for a fleet that is all cellular | 2 before the fix, and 6 in a draft of it |

The first three finish hardly a round while the overload lasts. The simulator gives clients' threads a strict priority over the rounds, which a real kernel does not.

## Two rations for a full node

Once the load had fallen, starved voters spent seconds on thousands of shares and seals, in answer to every recap that had queued. In the first attempt, a node whose processor is full answered a peer's recaps only once in the time that a quorum then takes, or a second at most.

These are the seconds from the fall until no call fails, for seeds 0 to 3, with the flags of `surges.rs`.

| Fleet | Overload | Before | After | Dropping three recaps of four at random (not kept) |
|---|---|---|---|---|
| The bare quorum of 62 | 15 s | 2, 4, 6, 4 | 1, 3, 5, 1 | 2, 4, 7, 1 |
| | 30 s | 7, 12 or more, 10, 1 | 3, 9, 1, 1 | |
| 40 at `--work 20` | 15 s | 5, 3, 3, 8 | 4, 3, 2, 5 | 2, 11, 12 or more, 8 |
| | 30 s | 3, 5, 3, 12 or more | 3, 7, 4, 3 | |
| 40 at five times the full rates | 15 s | 6, 6, 6, 6 | 6, 6, 6, 5 | 6, 6, 6, 6 |

The second also gave such a node the small ration of answers to polls that one on a full link has. With both, and seeds 0 to 7 after 30 s, the bare quorum needed 11, 0, 0, 0, 3, 0, 2 and 1 s,
and the fleet at `--work 20` needed 12 or more, 4, 5, 5, 2, 3, 4 and 4. The bare quorum had reached round 5 to 13 when the load fell, against 4 to 8 with the first attempt alone.

Both are kept. Without them, those seeds took 9, 7, 6, 0, 9, 9, 3 and 8 s in the bare quorum, and 5, 12 or more, 3, 4, 4, 5, 2 and 3 at `--work 20`. So only the bare quorum clearly gains.

The first also made one seed of `polls_leave_slow_processors_to_the_shards_after_a_blackout` take 6.0 s. A node that is back from a blackout therefore answers every recap.

The ration of recaps has since been deleted, as [gathered polls](../backing-off.md#what-it-replaces) leave it nothing to do.

**Tests.** `a_longer_overload_leaves_a_bare_quorum_no_longer_backlog` and `starved_machines_serve_most_of_their_updates_as_a_load_begins`.

**Cost.** A full node's lost answer is made up for up to a second later. With the flags of `updates_time_out_at_starved_machines`, the longest update of eight seeds rose from 6.4 to 6.9 s on average.

## Further attempts, which failed

Each changes when a scanner with a full processor holds its polls back. The figures count the seeds that recover within 5 s.

| Change | The bare quorum | `--work 20` | Five times the full rates |
|---|---|---|---|
| None | 7 of 8 | 7 of 8 | 1 of 4 |
| It begins at a quarter of the usual strain | 8 of 8 | 14 of 16 | 1 of 4 |
| It begins as usual, and goes on down to that quarter | 8 of 8 | 13 of 16 | 1 of 4 |
| That, and its gap is 3 s at most in place of 10 | 8 of 8 | 10 of 16 | 1 of 4 |

None cures the last two fleets, and the first would let one long turn delay a healthy node's scans.

`known_issue_a_heavy_overload_outlasts_its_load` shows the bug.

## Cellular fleets are no worse than in 0.4.0

The fleet on 1 Mbit/s above is no measure of recovery: with `--telemetry`, over a tenth of its updates never finish even under the light load alone. These compare 0.4.0 with 99da5453.

| `stillframe-sim measure` | 0.4.0 | 99da5453 |
|---|---|---|
| `-n 600 --cellular 100% --telemetry --span 4s`, one seed: update p50 / longest, ms | 1,534 / 3,240 | 1,609 / 3,285 |
| The same: scan p50 / longest | 421 / 825 | 421 / 1,136 |
| `-n 100 --cellular 100%`, after 15 s of the full rates: seconds to recover, four seeds | 0 | 0 |
| The same on 2 Mbit/s, with round trips of 160 ms and telemetry | 0 | 0 |

Among 600 no call took 5 s, and the busiest link carried under a third of its rate. There is about one round a second, since each step takes a round trip of 200 ms.
