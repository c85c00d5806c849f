# A second reading of the checks that changed after 0.5.0

A model reader, which wrote none of these changes, compared each check of the release with what stands in its place. It read the code, and built and ran no test.
No seed or time limit changed. The four rows with a **No** were then changed as the reader asked.

| The check | What changed | As strict? |
|---|---|---|
| `a_ledger_is_the_sellers_own_but_where_it_says_that_it_has_missed_something`, `so_is_one_of_wire_version_8_after_a_gap` | Their helper adds what is undecided to both amounts | **No.** A ledger that leaves a kept amount undecided now passes. They must also demand that nothing is undecided |
| `known_issue_a_claim_that_is_refused_within_a_light_sites_gap_still_counts` | Now `a_claim_is_not_called_refused_while_a_light_sites_gap_keeps_it_counting`, which demands 504 where a refusal also passed | Yes, for the promise that a refused claim does not count. The old one wanted the amount freed though it held back every write. The amount is free no sooner |
| `what_stays_of_an_unsure_bid_is_not_called_granted` | Now `what_stays_of_an_unsure_bid_is_sold_only_once_a_repeat_has_found_room_for_it` | Yes. It checks the listed amounts too, and no longer expects a remainder to be for sale straight after a crash |
| `one_refusal_is_enough_to_fill_a_light_site` | It went with the parser that it tested | Yes. One test checks the limit in a light site's status, and another that the bridge fills a slot to the limit in its status |
| The tests of values sent ahead, and `a_thousand_large_answers_at_once_all_reach_one_client` | Each scan has floors of its own, so the client does not merge them | Yes. The node gets the same load |
| The API's tests that compare an update's bytes | They first strip the new flag for a repeat | Yes. New tests check the flag, set and unset |
| `a_clock_that_jumps_ahead_deletes_nothing_and_times_never_go_back` | The same jumps, made through `set_clock` | Yes |
| `endless_claims_keep_their_totals_in_a_bounded_account` | At most 17 lines over 6,000 claims, from 2,048 over 6,144 | Stricter |
| `yesterdays_total_stays_right_when_its_periods_have_left_every_list` | Its exact comparison has five more keys | Stricter |
| `test_the_known_issues_name_just_the_expected_failures` | It counts every test that must panic, but for four, and Python's expected failures | Stricter |
| `given_back_id_is_forgotten` | The same script must now pass | Stricter |
| Seven lines of `scripts/weaken` | They follow code that was reworded | Yes. Each breaks the same rule for the same test. None is gone, and every line finds its text once |
| `count-only-grants`, `trust-an-inherited-grant` in `scripts/weaken` | They break other lines, which now decide a grant | Yes, for the same rule and test |
| The standbys' harness, the archive page's test, the manual check of upgrades, and calls whose arguments changed | Set-up only | Yes |
| A tester's script for going back to wire version 8 | The command now refuses while a seller is off. The script demands that version 9 stays, starts the seller and repeats it | Yes. Its verdict is the same |
| Two testers' scripts for the ledger, after a retirement and after expiry | They reach a dropped period another way | Yes. Their verdicts are the same |
| The testers' two loads on the market: excuses | Those for a withdrawn reservation, a reused id and a give-back that finds nothing are gone | Stricter |
| The same loads: new rules | A period that is over stays as it was and has nothing free, and a replaced key's value is not added | Yes, but for the next three rows. Each rule is demanded, and not just allowed |
| Both loads: an answer that says `partial` | It excuses any period that it leaves out | **No.** It must not excuse an open period |
| The load of bids: a site with a wrong clock | It may keep whatever its answer says | **No.** That must not hold in a pool with no calendar |
| The load of bids: what stays in a period that is over | It has no upper bound | **No.** It must be at most what was claimed |
| The load of bids: full lists | A new, optional mode accepts hashed ids and merged reservations | The usual mode has no such excuse. The new one cannot show that a merged reservation is lost |

A second model reader checked the rolling upgrade's way back, which is now refused while a seller is off. The new step demands that refusal, and success once the seller is back. It is as strict for the new rule, and covers less:
no light site is off through a completed way back, and none writes its claims anew at a start.

Three of a tester's scripts on reused ids now restart the site first, since a running site no longer grants an id that it has just forgotten. One of them no longer skips a run with missed views. Those had no second reader.
