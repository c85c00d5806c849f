# Checks of 0.3.0 that had become weaker

**Problem.** Many tests were ported while reservations and the new timetable were built. Models that read the ports named those that seemed looser, but ran nothing.

**Method.** Each behaviour was broken in a scratch copy, behind a switch, and the tests were run with and without it. A token-by-token comparison of every test function with that of 0.3.0 found the last two rows.

| What was broken | The port | The test now |
|---|---|---|
| A node loses one small claim at each start | Passed: it reserved 2 kW and counted 1 | `test_a_slot_never_falls_below_its_sales` fails |
| A node takes an opening from before its restart | Passed | `test_only_the_latest_writer_goes_on_after_a_restart` fails |
| A late step, or a replaced writer's, is taken; `keep` is ignored | Had gone with the old agent | `test_stamps.py` fails |
| A stamped update is dated after its wait | Used only fences | Three tests in `fences.rs` fail |
| A plain scan gets 422 | Passed | `test_openapi.py` fails |
| Tracers are counted, or numbered by the time | Had gone with pilots | `tracers.rs` fails |
| A body has bytes outside its parts | Passed | `no_body_over_the_total_limit_fits` fails |
| Claims with no value go to the slot | One trace had an annex, and no seed | `annexes_keep_every_promise_among_faults_and_liars` fails |
| Nothing | Every third seed had been raised to 13 members or more | `seeds.rs` also runs it at its own size |
| Nothing | A test of scanners had values ahead switched off | It runs both ways |

The product passed every restored check but one. An impatient owner's entries reach all 15 others within 10 s, where 0.3.0's test wanted fewer. All 15 are its row mates or subscribers: its row mates are slow and its bundles are lost,
so each tries it as a source. The bound is now tested where no new subscription arrives, and fails if the owner sends to all.

## Do the scripted seeds catch their bugs?

| Seed | With its fix taken out, the script | The seed itself, at 60d94052 | Added |
|---|---|---|---|
| 21584, 686513 | Fails | Not run | |
| 1711, 10524, 13310, 114621 | Two of the four fail | Not run | |
| 15357 | Its bug was in a protocol that is gone. The script fails if recaps carry no certificate | Not run | |
| 117409 | **Passed.** The longest wait rose only from 2.4 s to 4.3 | Fails | `the_first_cutter_is_served_at_once_after_its_old_cut_and_among_rivals` |
| 2256 | **Passed.** No cutter made over two cuts in a round | Passed too | `a_cutter_repeats_a_flawless_cut_for_a_voter_that_has_yet_to_come_to_it` |
| 69574 | **Passed,** with the very same times | Passed too | `nor_how_long_a_stand_in_waits_in_the_next` |

Each added test fails without its fix. Seeds 261, 330, 756 and 1571 [had no fix](bugs/owner-cut-off-from-cutter.md), and 540485 still runs as a seed.
A script that copies a seed's conditions seldom meets its rare order of events. One that sets up the cause does.

## Wrong guesses

- The first test of totals under stamps sold 1 kW at a time, as that of 0.3.0 did, and passed on a node that ignored stamps. With rising amounts it fails.
- The far links' known issue was first bounded at under one seed in twelve, before it had been counted. It stalls in 8 of 96 seeds, against 73 at 60d94052. The test now wants 1 to 23.

## The example agent

It tells live sites from silent ones again. It does not stop when another starts, since the node now keeps the claims and two agents share one rating safely. Its `caught` list has become the roster's doubts.
