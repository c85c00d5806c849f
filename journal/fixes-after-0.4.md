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

- The retry of a claim in the model of twins, since it was narrowed.
- `test_no_wrong_clock_frees_a_sale_or_stops_a_site`, which now waits for a dropped period to be saved. It had failed once on a busy machine, with nothing oversold.
- `test_a_program_may_exit_in_the_middle_of_a_watch`, which now ignores asyncio's reports of slow steps.
- `dead_public_sites_stall_updates`, which now judges the first 5 s too, and the fake driver in `crates/api/tests/api/changes.rs`.

## Fixes that have no test of their own

- The shorter wait for a deaf sponsor.

## Leads, from reading only

- In a host list, `Err:502` may become a host and a port, and a heading of `# host,port` may turn ports into regions.
- A second run of `apply` waits only for the last step's sites.
- An original whose uplink suddenly gained 1.5 s of delay lost to its copy, in two runs.
- A client of 0.4.0 that makes a deleted folder of floors again may bring the saved seqs back.
