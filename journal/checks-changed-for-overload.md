# Checks that changed with the fixes of overload and recovery

A changed or removed check must be replaced by one as strict. A model that wrote none of these changes read every test, script and audit rule that they altered, and each known issue that they removed. It ran no test.
**Rightly changed** means that the behaviour was meant to change, and that the new check holds the new behaviour as tightly.

## Weaker

| Check | How | The smallest way back, or what was done |
|---|---|---|
| `a_light_site_that_signs_ahead_is_kept_to_its_rate` | It moved from wire version 8 to 9, so nothing holds the rate under 8 | Put it back under 8. A new test has 24 seeds under 9 |
| `values_and_claims_that_wait_together_take_turns` | A light site's value waits for two entries of claims, not one. That was meant, but a tester then saw none of 10 updates saved beside steady sales, and no test failed | **Made good:** `values_get_their_turn_though_each_gives_up…` came with the cure |
| The audit's **rolling** | A light site's 409 `old_wire_version` is no stall in the whole run, even under version 9 | **Made good:** after the last switch, it is a stall at the light site that the audit watches |
| `a_grant_takes_two_saved_entries`, `a_mark_that_a_new_roster_overtakes…` | The voter's cases moved to version 9 with the light site's, though voters still grant under 8 | Run the voter under both |
| `hubs_that_are_short_of_time_drop_no_poll_of_569_followers` | It sends three times as long, but the last poll has 2 s to be asked, where it had 1 | Bound the longest wait at 1 s |
| `known_issue_hidden_voters_whose_relays_have_died_are_called_back_late` | It became plain, and left the known issues, with no cure aimed at it. About one seed in twelve was late, so twelve good ones show little | **Answered:** another model reports that none of 60 more seeds is late. The test still has four |
| `known_issue_a_cutter_with_a_twin_does_not_stand_on_far_links` | It became plain with no cure aimed at it. The risk is small, since its author reports that 64 seeds hold | Run those seeds in the test |
| Known issues: thin voters as a load begins, after a blackout, and after a region could not send | Removed or narrowed. All three still showed, for less long, among 600 real voters, and the later cures had not run there | Keep them until such a run is clean |
| Known issue: one large change jams the gateways | Removed. Scans still failed on a loaded machine, and the README still lists it | Keep it for short processors |
| Known issue: each change repeats all ratings | Removed. It still does under version 8, soon after a switch, and when a rating is taken away | Keep it for those cases |
| Known issue: a thin site's first update after a start | It lost "can take 15 s", though the cure is for changes of the roster | Put the figure back |
| Known issue: an early update replaces a standby's under version 8 | What is left, at a voter with an empty disk, is listed but has no expected failure | **Made good:** `early_update_on_an_empty_disk_replaces_standbys` |

## The rest

| Check | Change | Verdict |
|---|---|---|
| `an_uncontested_call_takes…`, `a_bid_takes…`, `a_home_reserves_two_days…`, `a_claim_that_finds_no_room…`, `the_first_of_slow_rivals…`, `a_full_list_takes_a_days_bids_in_one_write` | Exactly one more write, since a grant waits for its mark | Rightly changed |
| `what_stays_of_an_unsure_bid…`, `a_clock_that_calls_a_period_over…`, `a_bid_that_was_never_granted_keeps_no_past` | The same assertions, on a list as 0.5.0 writes it. New tests have the new list | Rightly changed |
| `a_repeat_is_granted_no_other_amount_in_a_dropped_period` | A new process now tells the two amounts apart. The old outcome has its own test | Rightly changed |
| The cost of tallies, and the ledger's test helper | They take the list before the mark, and have a clock. The limits are the same | As strict |
| `an_update_serves_as_the_second_entry…` | Deleted with its rule. A test holds that a light site grants nothing new under version 8 | Rightly changed |
| The light site's cases in `late_writes.rs`, and `a_repeat_gets_its_receipt…` | They run under version 9, for that reason | Rightly changed |
| The expected failures for a mark that waits, and for an unmarked grant's past | Plain, with a cure. The first now holds that no answer comes before the mark | Rightly changed |
| `no_flag_leaves_a_bid…`, `a_later_run_never_undoes_the_way_back`, `a_retired_sites_claims…`, two tests in `test_bids.py`, and the audit's refusal of the way back | The flag `--despite-bids` is gone. Any bid now closes the way back, and both outcomes of a later run are checked | Rightly changed |
| `a_follower_joins_a_fleet_that_serves…` | It deletes the follower's new note, to reach its old case. New tests have the note | As strict |
| `test_scans_share_only_a_view…`, and the bench of shared scans | One scan comes first. A new test has the first scans | As strict |
| The kernel's model of takes | A slot can be kept with no take. It has two more rules, and must reach that case | Rightly changed |
| `a_flood_gets_a_few_budgets…` | It now counts entries, with 4,500 for about 4,400 due. New tests hold polls to under 1,090, where it had 1,100 | As strict |
| `a_follower_that_scans_five_times_a_second_gets_out_of_debt…` | Moved with the budget. The debt must end in 0.6 s, where it had 2 | As strict |
| The gateway tests' count of bytes | It leaves out the new word "busy", which is no answer | Rightly changed |
| The expected failures for late homes (two), lying feeds (three), a hidden site's doubt, empty disks, a thin voter's lag, a missed region, forging relays, and a thin voter at a change of the roster | Plain, each with a cure aimed at it, and the same seeds and limits. The looser bounds that guarded the known issues went | As strict |
| The expected failures for a link that has become long, and a light site's rate | Plain, with a cure, and with more seeds | As strict |
| Five scripts in `tests/open` | From open or racy to fixed, each with a cure and the same steps | As strict |
| `old_disk_passes_for_a_standby` | Its cure was taken out again, and the script is as it was, and open | As strict |
| `repeats_do_not_keep_a_link_full…`, and its expected failure | Its seeds must now hold under both versions. The bug stays listed, and the expected failure looks in 114 other seeds with the same limit | As strict |
| `any_quorum_since_format_5…` | On the disks of version 8, the light site must be refused a new claim, and a voter makes it | Rightly changed |
| The simulator | It keeps the note that a voter is away, as the node does, counts asks, and has one more lie | Rightly changed |
| `scripts/weaken` | Two rules went with their code, and new ones cover the mark and the light site. Three name other tests. One of those, `withdraw-an-inherited-claim`, now names a script and not a search, since only a list of 0.5.0 has such a claim | Rightly changed |
| `next.patch`, the upgrade's and benchmark's scripts, the test of the outflow, and fixtures | They follow new fields and arguments | As strict |

## Afterwards

The reading is from before the last commits. Each check that it calls weaker was then restored, and each known issue put back. The reader did not see those restorations, nor the last fix of trains.

Three more changed at the very end, with no second reader:

- Mixed seed 673 under version 8 is late again, and went back to being [an expected failure](bugs/late-mixed-seeds.md). That is **weaker**.
- The expected failure of takes after a blackout became a plain test. A cure was aimed at it, but 3 of its 12 seeds were still late on an earlier build.
- That of a far voter with the least caps became plain with no cure aimed at it, so its known issue stays.
