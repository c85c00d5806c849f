# Checks that had become weaker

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
- The far links' known issue was first bounded at under one seed in twelve, before it had been counted. It stalls in 8 of 96 seeds, against 73 at 60d94052. The test now wants 1 to 12.

## Every changed test, one by one

A second reader, who had written none of the code, then went through all of them. A script took the 1,022 Rust and Python test functions of 68297f9, and looked for each at 185dbc90,
ignoring comments, layout, module paths and the function's name. 872 were unchanged, 20 had only moved or been renamed, and 130 differed or were gone.
Of those, 55 are as strict, 27 stricter, and 29 gone with their mechanism. 16 were weaker and are restored, and 3 stay weaker. The verdicts are model-labelled, from reading each difference.
The 100 changed or removed helper functions and constants of the tests were read too, and none loosens a limit.

| File in 0.3.0 | Tests, by their names then | Verdict | Why, or what tests the promise now |
|---|---|---|---|
| api/encode.rs | `a_long_preamble_goes_out_in_chunks` | As strict | Only types or arguments changed |
| api/fences.rs | `a_fence_must_rise_and_binds_only_updates_that_carry_one`, `a_number_that_no_scan_has_shown_shuts_nothing_out`, `an_overtaken_step_is_superseded_and_only_an_earlier_writer_is_refused`, `an_opening_that_a_later_step_has_passed_has_no_effect`, `steps_leave_a_gap_for_an_opening_that_they_have_passed`, `steps_that_wait_in_the_gap_let_an_opening_pass_on_their_own_connection`, `a_stamp_that_waits_for_its_refusal_holds_up_no_other`, `an_update_is_not_superseded_by_its_own_value_saved_for_an_overtaken_step` | As strict | A node now takes steps only from a writer that it gave out, so each opens one first |
| api/fences.rs | `a_node_that_has_just_started_scans_before_it_judges_a_stamp` | As strict | It sends an opening. A step is now refused there, as `a_restarted_node_refuses_what_its_last_process_may_have_overruled` checks |
| api/fences.rs | `an_update_with_no_ticket_is_as_old_as_its_arrival_though_it_has_waited`, `an_update_that_waits_behind_another_on_its_connection_is_as_old_as_its_arrival` | Stricter | With a fence as well as a stamp |
| api/fences.rs | `an_opening_with_a_number_in_use_is_refused_and_the_next_scan_shows_another` | As strict | The number in use now comes from an opening, and the next from a real scan |
| api/marks.rs | `a_scanner_drops_a_mark_of_which_the_node_knows_nothing` | **Was weaker** | Ran only with values ahead switched off, which is not the client's default. Runs both ways now |
| api/operations.rs | `a_scanner_returns_every_value_even_when_views_share_a_round` | Stricter | Keeps every case and assertion, and adds more |
| api/operations.rs | `a_view_that_was_encoded_ahead_is_sent_only_to_a_scan_that_returns_it` | **Was weaker** | Ran only with values ahead switched off, which is not the client's default. Runs both ways now |
| api/tickets.rs | `an_update_without_a_ticket_counts_as_begun_when_it_arrives`, `an_overtaken_step_makes_no_update_give_way_to_an_older_value` | As strict | A node now takes steps only from a writer that it gave out, so each opens one first |
| bench/report/timeline.rs | `an_outage_is_a_stall_and_a_quiet_spell_is_not` | Stricter | Keeps every case and assertion, and adds more |
| config/hosts.rs | `a_misspelt_heading_is_reported` | **Was weaker** | The column is now a label, and nothing checked that a user is told. `init_names_a_misspelt_heading` does |
| core/grid.rs | `no_hub_of_a_large_fleet_serves_too_many` | **Weaker** | 125 voters to a hub, and not 76. See below |
| core/agree/tally.rs | `every_set_of_bad_shares_is_found_and_no_good_one_is_blamed` | As strict | Only types or arguments changed |
| core/handover/note.rs | `an_envelope_holds_no_envelope` | Stricter | Keeps every case and assertion, and adds more |
| fuzzing/memory.rs | `no_flood_makes_a_node_grow` | Stricter | Keeps every case and assertion, and adds more |
| history/generated.rs | `both_pass_every_lawful_history`, `both_agree_on_damaged_plain_histories`, `the_checker_rejects_all_that_porcupine_rejects`, `a_file_reads_back_whole_or_not_at_all` | Stricter | Keeps every case and assertion, and adds more |
| kernel/model/misuse.rs | `a_certificate_counts_only_under_the_roster_that_checked_it`, `no_two_polls_have_one_nonce`, `a_view_that_is_passed_over_harms_neither_the_disk_nor_the_owner` | As strict | Only types or arguments changed |
| kernel/model/refusals.rs | `a_cut_from_before_the_roster_is_refused` | Stricter | Keeps every case and assertion, and adds more |
| kernel/model/refusals.rs | `a_certificate_needs_a_true_quorum_and_its_own_view_and_is_no_hand_over`, `a_tag_counts_only_for_its_voter_nonce_and_height`, `a_poll_serves_no_later_scan`, `a_vote_that_the_disk_does_not_remember_ends_a_muster`, `a_member_that_has_mustered_states_the_highest_vote_that_it_heard_of` | As strict | Only types or arguments changed |
| kernel/model/salvage.rs | `a_hand_over_is_salvaged_with_the_last_certified_view` | As strict | The member first holds a bid, which H10 now requires |
| kernel/model/salvage.rs | `no_scan_returns_a_view_that_only_the_operator_has_signed` | As strict | Only types or arguments changed |
| node/transport/tests.rs | `a_flood_that_is_forwarded_pushes_out_only_its_writers_messages` | As strict | Only types or arguments changed |
| node/transport/tests.rs | `another_wire_version_is_named` | Stricter | Keeps every case and assertion, and adds more |
| node/transport/versions.rs | `a_running_node_names_a_member_of_another_version_until_it_is_upgraded` | As strict | The greeting has a range of versions |
| sim/cleared_links.rs | `no_small_update_stalls_on_far_links_that_large_ones_had_filled` | As strict | The same 12 seeds and timeout |
| sim/cleared_links.rs | `known_issue_very_far_links_stay_slow_after_they_clear` | As strict | Still expected to fail. It has 96 seeds for 12, and fails outright if over 12 stall |
| sim/cleared_links.rs | `known_issue_a_bare_quorum_stays_slow_after_its_links_clear` | Stricter | Was expected to fail, and now must meet the same bound |
| sim/known_issues.rs | `known_issue_an_owner_of_large_values_misses_many_rounds` | Stricter | Was expected to fail. The seed must now pass, and `cases/large_values.rs` sets up its cause |
| sim/left_out.rs | `an_owner_behind_a_standing_twin_meets_the_timeout`, `rival_cuts_with_the_least_caps_meet_the_timeout` | **Was weaker** | Scripts in `cases` had taken the place of the seeds. `the_seeds_that_found_stalls_pass` runs those again, with their limits |
| sim/seeds.rs | `no_operation_stalls_without_liars`, `a_member_that_alone_knows_of_a_certificate_holds_up_no_one` | **Was weaker** | Scripts in `cases` had taken the place of the seeds. `the_seeds_that_found_stalls_pass` runs those again, with their limits |
| sim/seeds.rs | `every_operation_finishes_when_timers_are_wild_and_every_timed_cutter_is_hostile` | Stricter | Keeps every case and assertion, and adds more |
| sim/slow_links.rs | `a_node_does_not_find_the_quorum_slow_while_it_can_do_without_the_slow_members` | **Weaker** | The bound of 15 recipients holds for its seed only with an added fault. See below |
| sim/slow_links.rs | `after_a_blackout_every_member_of_a_bare_quorum_with_slow_links_soon_scans_in_time` | As strict | Only types or arguments changed |
| sim/tracers.rs | `a_pilot_does_not_give_away_its_tracers_number` | Gone with its mechanism | There are no pilots. `a_tracers_number_follows_neither_from_the_last_one_nor_from_another_runs` |
| sim/caps/rations.rs | `many_liars_have_a_cut_sent_again_hardly_more_often_than_one`, `polls_for_past_turns_do_not_spend_a_hubs_ration` | As strict | Only types or arguments changed |
| sim/detours/collectors.rs | `a_member_that_hears_no_cutter_or_collector_learns_of_rounds_from_others`, `all_but_one_of_each_rounds_collectors_may_be_mute_at_no_cost` | As strict | Only types or arguments changed |
| sim/detours/polls.rs | `a_seal_and_a_certificate_that_many_show_are_each_checked_once` | As strict | One more kind of message is lost while the case is set up. The bounds are the same |
| sim/detours/polls.rs | `known_issue_withheld_certificates_slow_a_scanner_by_over_half` | Stricter | Was expected to fail, and now must meet the same bound |
| sim/detours/stand_ins.rs | `stand_ins_cut_again_for_a_voter_whose_clock_is_slow` | As strict | One more kind of message is lost while the case is set up. The bounds are the same |
| sim/detours/stand_ins.rs | `a_certificate_that_is_shown_to_one_voter_becomes_known_to_all` | As strict | Only types or arguments changed |
| sim/detours/stand_ins.rs | `a_bare_quorum_with_wild_clocks_comes_to_one_cut`, `a_fault_in_the_first_round_does_not_set_the_pace_of_the_next`, `no_cut_for_slow_voters_holds_a_lapsed_entry` | **Was weaker** | Scripts in `cases` had taken the place of the seeds. `the_seeds_that_found_stalls_pass` runs those again, with their limits |
| sim/nat/lies.rs | `known_issue_many_lying_relays_are_found_out_one_at_a_time` | Stricter | Was expected to fail, and now must meet the same bound |
| sim/stalls/hand_overs.rs | `known_issue_each_liar_that_gives_a_receipt_and_withholds_a_hand_over_costs_a_second` | Stricter | Was expected to fail, and now must meet the same bound |
| sim/stalls/hand_overs.rs | `a_liar_that_answers_at_once_with_nothing_and_offers_again_is_not_stayed_with` | As strict | Only types or arguments changed |
| sim/traces/forgotten.rs | `it_makes_no_hand_over_that_lacks_later_updates` | As strict | Only types or arguments changed |
| sim/traces/polls.rs | `one_voter_that_states_several_heights`, `a_voter_that_is_named_twice_in_a_sum_of_tags`, `answers_to_a_poll_that_began_before_the_scan` | As strict | Only types or arguments changed |
| sim/traces/rosters.rs | `a_certificate_puts_no_rival_of_its_roster_in_force` | Stricter | Keeps every case and assertion, and adds more |
| sim/traces/rosters.rs | `a_certificate_that_names_no_roster_is_followed_on_the_word_of_more_than_f`, `a_certificate_that_names_no_roster_is_followed_on_one_members_hand_over`, `a_folders_proof_that_names_no_roster_is_followed_unless_the_file_has_a_rival` | As strict | Only types or arguments changed |
| sim/traces/votes.rs | `a_lock_that_grows_within_a_round_is_written_before_the_next_vote` | As strict | Only types or arguments changed |
| sim/traces/vouches.rs | `a_slot_that_is_no_voters` | As strict | Only types or arguments changed |
| python/test_dispatcher.py | `test_two_sites_see_the_same_room` | Gone with its mechanism | `test_of_two_sites_that_see_the_same_room_one_gets_it`, `test_the_naive_dispatcher_oversells` |
| python/test_dispatcher.py | `test_the_loser_of_a_race_frees_its_claim` | Gone with its mechanism | `test_rivals_leave_nothing_that_a_loser_could_have_had` |
| python/test_dispatcher.py | `test_an_unknown_claim_is_no_sale_and_is_freed` | Gone with its mechanism | `test_a_claim_whose_outcome_is_unknown_is_freed_and_can_be_repeated` |
| python/test_dispatcher.py | `test_a_late_request_undoes_a_sale_only_without_its_stamp`, `test_a_takeover_keeps_a_sale_that_came_after_its_scan` | As strict | In `test_stamps.py`, with a seller of its own |
| python/test_dispatcher.py | `test_telemetry_that_overtakes_a_claim_carries_it`, `test_a_claim_that_the_view_does_not_show_is_no_sale`, `test_telemetry_keeps_a_claim_until_its_sale_is_decided` | Gone with its mechanism | `test_no_update_and_no_takeover_erases_a_claim`, `a_claim_that_was_withdrawn_is_not_granted_on_a_view_from_before` |
| python/test_dispatcher.py | `test_a_restarted_agent_keeps_its_sales` | Gone with its mechanism | `test_telemetry_after_a_restart_carries_the_claims` |
| python/test_dispatcher.py | `test_a_boot_in_1970_beside_a_faulty_site_keeps_the_claim`, `test_a_claim_counts_although_every_site_boots_in_1970`, `test_a_slow_clock_cannot_resell_a_period`, `test_a_site_outlives_a_clock_that_jumped_ahead`, `test_a_sale_outlasts_clocks_that_were_fast_and_then_slow`, `test_a_sale_outlasts_a_clock_that_ran_ahead_in_small_steps` | Gone with its mechanism | The node reads no clock. `test_no_wrong_clock_frees_a_sale_or_stops_a_site`, `a_claim_counts_however_old_it_is` |
| python/test_dispatcher.py | `test_a_site_outlives_what_a_thief_left_in_its_slot`, `test_a_thiefs_list_of_liars_does_not_stop_the_sites_next_agent`, `test_a_report_that_names_no_slots_as_liars_is_invalid` | Gone with its mechanism | No value lists claims or liars. `a_new_key_sells_again_whatever_a_thief_left`, `claims_stay_within_their_size_and_lose_no_amount` |
| python/test_dispatcher.py | `test_a_liar_takes_one_sites_share_and_no_more`, `test_a_marked_slot_counts_in_full`, `test_a_liar_that_the_status_names_counts_in_full` | Gone with its mechanism | `a_liar_keeps_back_its_rating_and_no_more`, `a_liar_cannot_make_others_oversell`, `test_a_lying_or_retired_site_is_not_live_though_its_value_changes` |
| python/test_dispatcher.py | `test_a_thiefs_claim_is_not_believed_once_its_mark_is_gone`, `test_sites_that_never_saw_a_mark_take_it_from_more_than_f_others`, `test_a_replaced_keys_claim_is_doubted_with_no_witness`, `test_an_agent_that_inherited_a_thiefs_claim_sells_nothing_once_that_is_caught` | Gone with its mechanism | The roster has the doubts. `test_a_new_key_frees_nothing_that_a_thief_hid`, `a_thiefs_claims_are_not_believed_under_a_new_key` |
| python/test_dispatcher.py | `test_a_dead_sites_value_is_old_but_its_claim_counts` | As strict | In `test_agent.py` |
| python/test_dispatcher.py | `test_a_retired_site_counts_in_every_period_that_it_can_have_sold`, `test_a_retired_site_counts_although_every_clock_was_wrong`, `test_a_restarted_agent_knows_how_long_ago_a_liar_was_retired` | Gone with its mechanism | `test_a_retirement_frees_nothing_that_was_sold`, `each_doubt_lasts_until_the_period_that_the_operator_names` |
| python/test_dispatcher.py | `test_an_agent_stops_only_for_a_successor_that_writes`, `test_an_agent_goes_on_although_its_slot_was_written_again_after_a_disaster`, `test_an_agent_that_opens_again_keeps_a_later_agents_sale` | **Was weaker** | The example agent no longer stopped for a successor. It does again. See below |
| python/test_dispatcher.py | `test_nothing_that_a_disaster_may_have_lost_is_sold_again`, `test_an_agent_that_missed_a_disaster_keeps_what_an_earlier_one_has_sold_since` | Gone with its mechanism | `test_a_disaster_frees_nothing_that_it_may_have_lost`, `test_no_update_and_no_takeover_erases_a_claim` |
| python/test_dispatcher.py | `test_the_latest_agent_goes_on_although_a_disaster_set_its_seq_back` | **Weaker** | After a disaster one of two agents stops, but it may be the later. No sale depends on which |
| python/test_dispatcher_faults.py | `test_every_site_sells_through_kills_a_blackout_and_a_new_key` | As strict | The thief now reserves far periods, where it wrote a claim by hand |
| python/test_dispatcher_faults.py | `test_a_proven_liar_is_noticed_and_sells_again_with_a_new_key` | Stricter | Keeps every case and assertion, and adds more |
| python/test_dispatcher_faults.py | `test_an_agent_that_has_been_replaced_stops` | **Was weaker** | The example agent no longer stopped for a successor. It does again. See below |
| python/test_dispatcher_faults.py | `test_the_example_runs_as_documented` | As strict | Only types or arguments changed |
| python/test_order.py | `test_a_slot_never_falls_below_its_sales` | As strict | It reserves. The first table shows it failing |
| python/test_order.py | `test_only_the_latest_agent_goes_on_after_a_restart`, `test_of_two_agents_that_open_at_once_one_is_refused` | **Was weaker** | The example agent no longer stopped for a successor. It does again. See below |
| python/test_order.py | `test_tickets_rise_with_the_calls_however_the_answers_come` | As strict | Only types or arguments changed |
| cluster/datagrams.rs | `scans_are_timed_on_threads_that_stand_ahead_of_the_rest` | Stricter | Keeps every case and assertion, and adds more |
| cluster/first_logs.rs | `known_issue_a_restart_that_an_earlier_release_began_is_believed_twice` | Stricter | Fixed: `a_restart_that_an_earlier_release_began_takes_the_operators_word` |
| cluster/formats.rs | `any_quorum_of_the_fixture_has_every_value`, `write_the_fixture` | Stricter | Keeps every case and assertion, and adds more |
| cluster/old_rosters.rs | `a_folder_remembers_that_a_roster_has_ended` | As strict | The copied logs get `trust-copy`, so that the fault still reaches the rule |
| open/test_open.py | `test_the_readme_lists_it` | As strict | The list moved to docs/limits.md |
| releases/test_releases.py | `test_the_fleet_carries_on` | Stricter | Keeps every case and assertion, and adds more |
| web/test_openapi.py | `test_schemathesis_finds_nothing` | Stricter | A 422 passes only for a bad choice of slots, and a second run has sound choices |
| web/test_page.py | `test_a_search_puts_an_exact_name_first` | Stricter | Keeps every case and assertion, and adds more |

### Two bounds that stay weaker

**An impatient owner's recipients.** We ran the test with no added fault on seeds 0 to 15, in both builds. Among 15 others, 0.3.0 reached 12, 10, 7, 7 and 4, and 3 in the other eleven seeds.
185dbc90 reached 15, 7, 6 and 5, and 3 in the other twelve. So the owner is no more wasteful in general. Only seed 0, the test's own, exceeds the bound. Seeds 1 to 15 are now held to it with no added fault,
and in every seed each recipient must be a row mate or a subscriber at that moment. Since the fixes after 0.4.0, seed 0 meets the bound too, and is held to it.

**A hub's block.** Blocks [grow on purpose](onset-of-a-load.md#2000-voters) past 1,200 voters, since a scan costs two messages for each block. That change was never measured apart from its group. Up to 1,200 voters, the test keeps the bound of 76.

### The example agent

When the node took over the claims, the agent lost its stamps, since two agents share one rating safely. But an agent that was meant to be replaced then went on selling, and its telemetry alternated with its successor's.
`examples/writer.py` brings the stop back. An agent stops once its stamp is refused and the slot holds a value that it did not send. It needs no timer for that, as 0.3.0's did, because an agent that has yet to write always opens again.
After a restart that follows a disaster, one of two agents still stops, but it may be the later one. Two agents whose values are always equal cannot tell that the other is there.

| What was broken | What fails |
|---|---|
| The agent never stops | `test_an_agent_that_has_been_replaced_stops`, `test_only_the_latest_agent_goes_on_after_a_restart`, `test_of_two_agents_that_start_at_once_one_stops` |
| An opening writes its value | `test_an_agent_stops_only_for_a_successor_that_writes` |
| No second look after an opening | `test_an_agent_that_opens_again_gives_way_to_one_that_wrote_meanwhile` |
| A disaster passes for a successor | `test_an_agent_goes_on_although_a_disaster_set_its_slot_back` |

### The audit and the kept fleets

- d4cf01df plants the wrong id on two views, so the plant always breaks the rule. 6db18d94 only narrows what is excused.
- 02bd27d7 rightly counts thin voters among the f. But with f of them, the audit then skipped every change of the voters. The plan `away` now makes such changes.
- The additions to `tests/releases` take nothing from the older fixtures: only 0.4.0's has anchors, so only it gets `trust-copy`. The program under test wrote that fixture's expected amounts,
  so we worked them out again from the script's steps. They agree: 0, 700, 775 and 910 are free in the four periods.

## Fixes that had no test

Each test was run with its fix taken out, behind a switch.

| Taken out | Test | Without the fix |
|---|---|---|
| Helpers are not banned on a sponsor's word | `one_that_cuts_the_view_differently_has_no_helper_banned_and_is_left` | A correct helper is banned |
| Such a sponsor is left | The same | The voter is fooled 7 times in 10 s |
| Another sponsor is asked for a view that is late | `one_that_doles_a_view_out_is_left_within_half_a_minute` | It still waits after 32 s |
| A missed wave waits for the next | `a_wave_that_missed_its_cut_makes_no_later_one_miss` | The next three cuts have 1, 1 and 13 of 104 entries in time, and not 103 or more |
| Late members make no split | `late_members_that_begin_with_a_higher_ballot_are_no_split` | Collectors call a split |
| A split is called among silent voters | `a_split_is_soon_called_though_some_voters_stay_silent` | None is |
| Only collectors are believed | `only_a_collector_is_believed_about_a_split` | Any member causes second votes |
| A split round's leftover is voted on at once | `a_leftover_seal_waits_for_the_next_wave_unless_its_round_was_split` | No one votes |
| A vouch begins that wait again | `a_leftover_seal_waits_anew_once_the_voter_has_vouched_for_a_cut` | The wait is 207 ms, against 208 with no vouch |

One part of the fix for missed waves still has no test. With `note_left_out` switched off, the cuts were the same in every script that we tried.
Holding all values back for a fixed time did not show the fault either. It takes two waves on end that arrive just after their cuts.

## Known issues that had no test

Four now have a simulated test that is expected to fail, in `known_issues.rs`. Each is a small fleet with the same symptom. None was shown to have the same cause as the real run.

| Test | Longest update | With the trigger left out |
|---|---|---|
| `starved_machines_stall_a_bare_quorum` | Unfinished after 8 s | 0.36 s on equal machines |
| `updates_time_out_at_starved_machines` | 8.1 s | Not run |
| `a_large_fleet_on_few_cores_fails_a_light_load` | Unfinished after 6 s | Not run |
| `thin_voters_time_out_when_a_load_begins` | 6.7 s | 3.8 s after a warm-up |

No cheap run shows the 0.4% of thin voters' updates that fail later in a load.

## The checks of 0.4.1

A model tester who wrote none of the changes read every assertion of 0.4.1 that was changed or gone at eef1c366, which were 32, and every test whose name was gone.
The search for assertions sees only `tests/` folders. The names found the unit tests of `room.rs` and `shelf.rs` too.

| Checks | Verdict | Why |
|---|---|---|
| kernel/confirmations.rs, and in `sim`: cuts.rs (2), displaced.rs, cells.rs, cutters.rs, seals.rs, votes.rs | As strict | Only types changed |
| sim/mended_links.rs | As strict | The helper moved to `stalls/links.rs`, with its assertion, seeds and times |
| kernel/tags.rs (4) | Stricter, or gone with the tags | `light_entries.rs` tries the same entries with six signatures in place of three, and only the owner's convinces |
| sim/guests.rs | Changed on purpose | Every voter now checks a light site's signature, so under 15 checks an entry cannot hold. 45 to 56 among 49 voters bounds both sides |
| reserve/world.rs | Stricter | A write must fit the site's own room, which is less at a light site |
| reserve/lists.rs, 400 reservations in place of 200 | Stricter | The same assertion follows more pressure |
| reserve/lists.rs: cancelled claims push nothing off a full list, and `a_period_that_is_set_aside_counts_in_full_and_its_calls_wait` (3) | **Weaker** | The shelf is gone, so under wire version 8 a reservation that loses or is cancelled drops a period for good. The half of the test that showed it was deleted. It oversells nothing |
| The three unit tests of the shelf, one of them in `room.rs` | **Weaker** | The same loss |
| The other six unit tests of `room.rs` | As strict | The cases and assertions are the same. The room is 1,946 bytes in place of 2,048, which is what 0.4.1 filled with grants, and no case has the 200 periods at which `tidy` would differ. They cover only version 8's encoding, and `capacity.rs` covers version 9's |
| test_light_reserve.py | Stricter | All 40 periods must be exact, where the first was dropped. No real light site now runs out of room under version 8 in a test |
| test_mqtt.py (6) | As strict, for the new shape | Each compares whole topics, and says which field a message must be in. Two that listed only names or one field now compare more |
| disasters.rs (2) | Stricter | The lost slot must be both listed and null, and `--earlier-values` must give the old value |
| twins.rs | As strict | The 3 s are still asserted under version 8. Version 9 has no wait, and the rest of the test runs under both |
| status.rs, versions.rs | As strict | The program now speaks two versions |
| manual/local.sh | As strict | It follows the manual's new example, and checks two periods and two refused sales |

Three more were changed after 0.4.1, and had no second reader.

| Check | Verdict | Why |
|---|---|---|
| "F1 was hardly used" moved from 32 followers at voters to 96 far down the feeds | As strict in its limit, on another workload | The old count passed for a wrong reason: a view that the follower held already counted as confirmed. The old workload keeps its limits on the waits. Nothing now shows that F1 is used next to a voter, where the certificate comes almost with the view |
| The audit's **rolling** | Stricter | It has both switches and the second upgrade |
| The audit's **light-sites** | Stricter | One copy must go on and serve |

The same tester read the later changes as they landed.

| Check | Verdict | Why |
|---|---|---|
| The two weaker checks of lists.rs, and the shelf's | Restored | Both are word for word those of 0.4.1 again. `periods_between_those_that_were_set_aside_are_open_again` and `claims_that_lose_to_rivals_push_nothing_off_a_full_list` stand for the unit tests |
| Three scripts on a guest's marks, and one test of the cluster | As strict, for a new rule | A guest with no disk now shows no mark, so the scripts pass with none before or after. They still fail if it shows one and loses it. That it shows the mark once it can save it has a test of its own |
| Fault tests that give `--trust-free-from` | As strict | They keep their words, which are true and as early as can be. A later word would have hidden an oversale |
| `far_bids_that_are_granted_drop_nothing_of_a_full_list_however_many_follow` | Narrower than its first form, which no release had | One case walked ahead day by day, and now leaps. The walk is a stated limit of pools with no calendar |
| The simulator's test of the longest shard gained a pool, and two parsers' too large slots rose to 1,000,000 | As strict | The first is set-up, and the second is the first number past the new limit |
| The thin voters' tests, ported from the lifeline to follower mode | As strict | Limits, seeds and times are the same. The test of helpers went with them. Under wire version 9, a thin voter misses 0.4.1's 15 s at a change of the roster, which is now a known issue |
| `a_long_pause_under_load_leaves_no_stall_though_notices_are_read_out_of_order` | As strict | It first seemed weaker, since no simulated voter sends `Skipping` any more. But the test sends that itself |
| Two known issues on bare quorums became plain tests, and four rows moved to the limits | Stricter, and as strict | A bound of 12 s is now 5 s. The four keep their expected failures |

### The rest, at 5edd57a4

54 assertions of 0.4.1 were changed or gone by then. A model tester read the others one by one. It also compared every test function with that of eef1c366, by its name, its numbers and its count of assertions.

| Checks | Verdict | Why |
|---|---|---|
| cost.rs, owners.rs, the two of detours, mutants.rs, slow_links.rs, restarts.rs, commands.rs, files.rs, common/mod.rs | As strict | Only the type of an id changed |
| waves.rs, and one of disasters.rs | Stricter | A `--free-from` must now be 200 periods past the sales, so more words are refused. The word that was refused still is |
| mended_links.rs (4), returns.rs (2), recovery.rs, thin_voters.rs (3) | As strict | A sponsor became an upstream, and `Skipping` became `Away`. Seeds and times are the same, also in the helpers that moved to `stalls/links.rs`. A voter that is away is now asked nothing for 5 s, where only the next request was looked at |
| The set-up of lying_upstreams.rs | As strict | The liar is now the voter that has delivered a view, and not one that only raced it. The bounds are 0.4.1's. The test of helpers went with them |
| The same tests, for the path among voters of 0.4.1 | **Was weaker** | That path still asks sponsors, and after the port no test had one lie. Restored in lying_sponsors.rs, two failed: see [the audit](audit-of-0.5.md#a-second-round) |
| Three cases of marks use a light site for an observer | As strict | They need a guest whose first gateway is known. The audit's **marks** has an observer and a follower |
| The same cases, once a guest with no disk asked a quorum again | Stricter | It must show the mark first, so showing none no longer passes. `guest_loses_a_mark_it_never_saved` is an expected failure again |
| The simulator's and the cluster's test of an observer | Stricter | The first keeps its bound on bytes, and adds both switches of version and a bound on waits. The second no longer sets an option |
| The fixtures' tests | Stricter | Those of format 5 run on format 6 too, with the same assertions. No released fixture changed |
| The count of subscribers skips light sites | As strict | They have no upstream, and the tests that used it had none |
| `the_limit_that_the_manual_asks_for_gives_every_share_in_full` | As strict | Seats now grow with files, so both sides are held to 0.4.1's 1,024. A new test covers the rest |
| Two expected failures on bare quorums, one on large values and one on a second switch became plain tests | Stricter | Each keeps its flags or seeds and the bound that it failed. One runs four seeds for one |
| `known_issue_voters_that_return_together_slow_a_bare_quorum` became a plain test | As strict, but it shows no fix | Its seeds took another course. The bug keeps its row in the limits, and has no expected failure |
| The audit's `id` excuses a new id around takes and claims | As strict for the promise | One id still names one view. The excuse ends with a process's first value, or the second after a claim, and a plant checks that |
| The audit's `shape` and `would-fit` in **wide** | As strict | Only that run lists chosen slots for a whole view, and only it changes ratings from the start |
| The audit's MQTT cases read `before` or `retained` | As strict | The case of a retained message now compares the whole topic |
| `restart_keeps_effect_without_cause` | **Was weaker** | It passed when it missed its case, which on a busy machine it did in 8 of 10 tries, on 0.4.1 too. It now forces the case, and a miss is an error. 0.4.1 failed 6 of 6, and this release held 12 of 12 |

The same tester read the later changes as they landed.

| Checks | Verdict | Why |
|---|---|---|
| The simulator's scripts, [now under wire version 9](wire-9.md#the-scripted-tests-under-version-9), whose members write once beforehand | As strict | Limits and seeds are the same, and each reaches the case that it had under version 8. A first update is no longer timed there |
| Those that stay under version 8, beside an expected failure under 9 | As strict, and they show regressions | Each has a row in the limits |
| Eight that stay under version 8 with nothing beside them | As strict as in 0.4.1, but **they do not cover the default** | Seven fail under version 9 on their own seeds, and one by a light site's 61st value where it allows 60. None has an expected failure |
| The simulator's check of forgery allows a displaced node one more entry | As strict | That entry has no value and changes no claim, and R24 calls for it |
| The test of a longer link has 31 voters for 10 | Stricter | It had passed without its change |
| The archive's tests of exports, and the audit's `kept-other` | Stricter | They compare the gaps' rows too, and the excuse for an archive that lags is gone |
