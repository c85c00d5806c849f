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

## Changed checks that no second reader has seen

Model testers read most of the changed tests, and what they found weaker was restored. They have not read these:

- The simulator's check of absent voters, in `crates/sim/src/progress.rs`. Seeds 12344 and 45062 pass because it changed, and not the product. A voter that liars outrun must now stay in the rounds, and vote within 5 s of their death.
- The MQTT model's check for needless errors, in `session/seeds.rs`, which was narrowed while it was written. Beyond CI's seeds it finds 3 such errors in 12,000, the first at seed 2960.
- `a_full_line_still_gets_copies_of_what_it_never_carries` and `guest_stalls_after_a_set_back`, since they were restored.
- `a_failing_history_is_kept_though_no_one_asked`, which [now drives one node](bugs/stale-scans-under-another-promise.md).

These are still weaker than in 0.3.0: seed 0 of an impatient owner in `slow_links.rs`, a hub's 125 voters, and the audit's counting of thin voters among the f. `small_updates_wait_after_full_far_links` and `dead_public_sites_stall_updates` pass whether or not they show their bug.

## Fixes that have no test of their own

- `trust-copy` as root reads the service's notes.
- A node whose disk hangs stays unready while its updates end late.

## Leads, from reading only

- An original whose uplink suddenly gained 1.5 s of delay lost to its copy, in two runs.
- A client of 0.4.0 that makes a deleted folder of floors again may bring the saved seqs back.
