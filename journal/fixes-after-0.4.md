# What the fixes after 0.4.0 cost, and what has yet to be checked

## The main job

`scripts/bench/local target/release/stillframe 100` ran on an otherwise idle machine with 32 cores, in turn on 0.4.0 (a0f60aef) and on a5b9f1e4, which has most of the fixes. No call failed, and every history passed. Waits are in ms.

| Run | Scan p50 / p99 | Acknowledgment p50 / p99 | Cores a node |
|---|---|---|---|
| 0.4.0 | 5.8 / 14.8 | 94.5 / 145.0 | 0.178 |
| Fixed | 5.2 / 13.8 | 94.7 / 139.8 | 0.178 |
| 0.4.0 | 4.8 / 11.8 | 87.2 / 130.2 | 0.173 |
| Fixed | 4.7 / 12.5 | 91.9 / 133.9 | 0.174 |
| 0.4.0 | 4.7 / 12.1 | 88.1 / 131.0 | 0.174 |
| Fixed | 4.8 / 12.3 | 91.2 / 133.5 | 0.172 |

The host was busier during the first pair. In the other two, acknowledgments take 3 to 5 ms longer, mostly in the stages that sync. The log's new checks for a restore are the likely cause, but that was not traced.

Three more pairs compared 0.4.0 with e08769b3, and every run passed. Scan p50 was 4.8, 4.6 and 4.7 ms against 4.7, 4.6 and 4.8, and p99 was 11.5, 11.2 and 11.8 against 12.4, 12.4 and 12.7. Both used about 0.171 cores a node. The acknowledgments' figures were not kept.

The last three pairs were with 0bb52851. Again no call failed, and every history passed.

| Run | Scan p50 / p99 | Acknowledgment p50 / p99 | Cores a node |
|---|---|---|---|
| 0.4.0 | 4.9 / 12.2 | 89.0 / 131.3 | 0.174 |
| Fixed | 5.1 / 15.7 | 93.0 / 140.9 | 0.177 |
| 0.4.0 | 5.2 / 12.6 | 91.5 / 134.9 | 0.177 |
| Fixed | 5.3 / 16.0 | 93.8 / 140.3 | 0.179 |
| 0.4.0 | 5.2 / 16.9 | 88.5 / 147.0 | 0.174 |
| Fixed | 5.0 / 15.0 | 92.0 / 138.8 | 0.174 |

Scan p99 is a quarter higher in two pairs, and lower in the third. Three runs cannot tell whether that is a cost, and it was not traced.

## Changed checks, and their second readers

Model testers read most of the changed tests, and what they found weaker was restored. A further model, which had written none of them, read these:

| Check | Verdict |
|---|---|
| The simulator's check of absent voters, in `crates/sim/src/progress.rs` | Sound. 0.4.0 had none, and the limits on operations are apart from it. Seeds 12344 and 45062 pass because a voter that liars outrun is excused, if it stays in the rounds and votes within 5 s of their death |
| The MQTT model's check for needless errors | Sound: what it excuses must still be named by an error. But it [fails beyond CI's seeds](bugs/mqtt-needless-doubt.md), which is now an expected failure |
| `a_full_line_still_gets_copies_of_what_it_never_carries` | As strict. A line that loses everything both ways has moved to the next test, which allows 2 s where this allowed 28 |
| `guest_stalls_after_a_set_back` | Stricter: it fails if it misses its case |
| `a_failing_history_is_kept_though_no_one_asked` | Was weaker. It [drives all four nodes again](bugs/stale-scans-under-another-promise.md) |
| Seed 0 of an impatient owner, in `slow_links.rs` | Was weaker than in 0.3.0, and is restored |
| `crates/config/tests/hosts.rs` | As strict. Hosts that are bare words are now named too, on purpose |
| `traces/last_rounds.rs` | As strict. It begins four rounds earlier for R22, and has the same eight left |
| `tests/cluster/old_rosters.rs` | As strict. The steps that commands now refuse are replaced, and every assertion stays |
| `guests.rs` in the simulator | The bound on checks is back at 40. The bound of 1.5 on p99 now pools several seeds, which is right, since calm seeds differ by a factor of 1.48. The one seed of 0.4.0 meets it too, at 1.2 |
| `late_members.rs`, `known_issues.rs` | Stricter: 12 seeds within 5 s, and a control for each expected failure |
| `small_updates_wait_after_full_far_links`, `dead_public_sites_stall_updates` | They show their bugs only by chance, so either outcome passes. Every site must now save a value afterwards |

Two stay weaker than in 0.3.0, and only a change to the product can restore them. A hub serves 125 of 10,000 voters, and not 76. The audit counts thin voters among the f when it changes the roster, as the manual does.

Another found [the longer span of the check of wear](tests-that-failed-by-chance.md#the-check-of-wear-had-little-room) as strict: its limits and load are unchanged, though one burst now counts for less.
A third found the simulator's aged fleets and `light_copies_that_begin_together_lose_their_key` as strict, and the 30 s of `cut_off_watch_looks_quiet` weaker. That is 15 s again.
No second reader has seen [a roster test's move](bugs/roster-test-misses-its-refusal.md) to CI's quiet step, nor the fake driver of the API's tests since it answers a watch's scans.

## Weakened rules

`scripts/weaken` ran whole on 9dc50f3b, and 271 of its 272 lines were caught. `wait-from-the-muster` was missed, since H12's wait now covers the check that it took out. It now passes over both, and is caught.
So are 14 new lines, for H4, H13, joining sites, thin voters and restarts. No line takes out the check for a cut that lists an annex: the pool has a second guard, so the test passes with either.
On 0aa0b074, the 38 lines in files that had changed since were run again, and all were caught.

## Leads, from reading only

- An original whose uplink suddenly gained 1.5 s of delay lost to its copy, in two runs.
- A client of 0.4.0 that makes a deleted folder of floors again may bring the saved seqs back.
- A view that waits while a guest asks the voters for marks gets the marks of the roster then in force. After a liar's new key, its old value might show unmarked.
- A Python watch whose every read is cancelled within seconds connects anew each time, so it may never report an outage.
- After a lost diary, a broker's crash may restore a payload that the MQTT bridge takes for new.
