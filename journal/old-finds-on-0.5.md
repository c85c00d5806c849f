# The old finds on 0.5.0

**Problem.** Model testers wrote 269 scripts against 0.2.0 to 0.4.1. Each shows one bug, or checks a load, on real processes. They are too slow for CI, and are kept outside the repository. Takes, bids, followers and the new MQTT bridge had landed without them.

**Method.** All ran once on the release build of eef1c366, eight at a time, on a machine with about ten runnable threads a core. Each that did not hold was read. If a deliberate change had altered one of its steps, that step was changed in a copy, which ran on 6fe6f43c.

**Result.** 236 held as they were. None of the other 33 shows a regression.

| Scripts | Count | Why they did not hold | Then |
|---|---|---|---|
| `mqtt_exits_on_reconnection`, `mqtt_outage_erases_largest_topic`, `mqtt_last_message_withheld`, `mqtt_old_retained_message_returns`, `mqtt_ignores_message_that_broker_dropped`, `mqtt_ignores_retained_news`, `mqtt_cleared_message_stays`, `mqtt_downloads_retained_again`, `mqtt_frozen_topic_not_named`, `mqtt_shared_filter_loses_topics`, `mqtt_tls_to_ipv6_address` | 11 | The value's [new shape](mqtt-reports.md), which has an upgrade step | All hold with a reader that falls back on `retained`, and then on `before`. A cleared message must be neither present nor retained, and an old retained one must not be present. One cuts its line after a ping, since the bridge no longer subscribes every 5 s |
| `changes_under_load`, `faults_under_load` | 2 | They want equal slots to have one id, and a take changes the id. The manual promises only that one id names one view | Both hold with that half alone |
| `rival_blocks_both_lose`, `yesterdays_total_is_wrong` | 2 | They use single reservations, and `free` for the past | With bids, each of 20 contests had just one winner. With the archive, the totals of 30 days were right, though the nodes had dropped the first |
| `twin_stops_original`, `restarted_standby_stops_original` | 2 | A copy that writes now takes the slot, and stops its original. The changelog says so | In each try just one of the two stopped |
| `second_copy_erases_grant` | 1 | It holds up a claim, which now follows a take, and misses its case | `new_copy_erases_a_grant` and `copies_write_and_sell_under_faults` cover it in CI |
| `salvage_erases_claims`, `agent_sells_after_give_back`, `refusal_is_below_floor`, `dead_rival_is_called_limit`, `guest_takes_mark_back`, `liar_lets_marked_light_site_write`, `second_begin_overwrites_log`, `withdrawn_change_comes_into_force` | 8 | They reach no verdict, as on 0.4.1. Mostly a fix refuses one of their steps | |
| `stall_after_staggered_boot`, `restore_without_creation_times_is_believed` | 2 | They missed their case: the machine was too slow before the fault, and no inode number came again | Both held in a second run |
| `read_token_blocks_upgrade`, `refused_version_stops_fleet_later`, `going_back_twice_goes_forward` | 3 | They need the make-believe next release | Not run |
| `going_back_installs_0_3_0`, `marked_value_ruins_upgrade` | 2 | They need a build of 0.3.0 | Not run |

## A second pass

All ran again on 642d17a9, after wide ids, homes and follower mode had landed, with those copies and two new scripts for [the audit's finds](audit-of-0.5.md#what-showed). The machine had up to 24 runnable threads a core. 238 of 271 held, among them four of the five that had not run.

| Scripts | Count | Why they did not hold | Then |
|---|---|---|---|
| The eight with no verdict, the two on copies that write, and `second_copy_erases_grant` | 11 | As above | |
| `doubt_hides_listed_claims`, `settle_raises_limit_early`, `retirements_slow_reservations`, `thief_closes_future_periods`, `thief_leaves_no_room_for_claims`, `thiefs_claims_crash_new_key`, `guests_under_faults`, `agents_under_changes` | 8 | Their `--free-from` is now refused as too near the sales, which has an upgrade step. The last two did not say why they stopped | All hold with `--trust-free-from` |
| `storms`, `everything_under_faults` | 2 | The same | With that flag, each timed out after its faults once, and held once |
| `faults_over_bad_links` | 1 | The same | **With that flag two calls timed out after the faults.** It was not run again |
| `refused_version_stops_fleet_later` | 1 | It takes version 9 for the next one | It holds with 10 |
| `liars_keep_thin_voter_in`, `many_thin_voters`, `hidden_voters_not_called_back`, `tokenless_flood_delays_client`, `claims_slow_the_main_job`, `garbled_write_damages_log`, `liar_empties_shelf`, `order_on_raw_connections`, `owner_waits_ever_longer` | 9 | They were too slow, or missed their case | Each held in a later run: the first in its third, the last in its fourth, and the rest in their second. Those two then ran side by side with an earlier build, which held too |
| `guests_never_return_after_outage` | 1 | Its 2,400 light sites failed calls before the fault | **Not run again** |

No script reported a wrong answer. Those that held only in a later run need a quiet machine to count.

## The two that were left

Both had failed for want of processors: one logged no idle core, and in the other a node had stood still for 42% of the time. With idle cores, both held on 7921356a, and again in the final pass.

## The final pass

All 269 ran once, unchanged, on the release build of 83b679ef, with up to 20 runnable threads a core. **231 held.** So did all 29 copies and new scripts, which follow the deliberate changes.

| Scripts | Count | Why they did not hold | Then |
|---|---|---|---|
| The eleven of MQTT in the first table | 11 | The value's new shape | Their copies hold |
| `changes_under_load`, `faults_under_load` | 2 | A take changes the id | Their copies hold |
| `rival_blocks_both_lose`, `yesterdays_total_is_wrong` | 2 | They use neither bids nor the archive | Their copies hold |
| `doubt_hides_listed_claims`, `settle_raises_limit_early`, `retirements_slow_reservations`, `thief_closes_future_periods`, `thief_leaves_no_room_for_claims`, `thiefs_claims_crash_new_key`, `guests_under_faults`, `storms`, `everything_under_faults` | 9 | Their `--free-from` is refused | They hold with `--trust-free-from` |
| `refused_version_stops_fleet_later` | 1 | It takes version 9 for the next | It holds with 10 |
| `twin_stops_original`, `restarted_standby_stops_original` | 2 | A copy that writes stops its original, on purpose | |
| The eight with no verdict in the first table, and `second_copy_erases_grant` | 9 | They do not reach their case | |
| `many_thin_voters` | 1 | **Only 23 of 39 thin voters served** | 28 on 1e34c3d7, under a like load. With less load all 39 did, and so did 0.4.1's beside them |
| `thin_voter_times_out` | 1 | **A call at a thin voter timed out, and [a claim that was given back was granted again](bugs/given-back-id-is-forgotten.md)** | The second is an open regression, which a short script shows every time. The timeout came again on 1e34c3d7 under load. On a quiet machine the script held, as on 0.4.1 |

We did not run 0.4.1 under the heavy load. So we cannot say whether thin voters on starved machines fare worse than they did.
