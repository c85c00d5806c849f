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

Three of a tester's scripts on reused ids now restart the site first, since a running site no longer grants an id that it has just forgotten. One of them no longer skips a run with missed views. The reading below covers the restart, but not the skip.

## A last reading

Another model reader, which wrote none of the changes, listed every assertion and test of 0.5.0 that is changed or gone, in unit tests and `tests/open` too. It left out what the table above and [the reading for overload](checks-changed-for-overload.md) have judged.
It found that the checks which that reading asked for are back: the light site's rate under version 8, the voter's grant under both versions, the hubs' bound of 1 s, and the further seeds. It ran only the one script that it changed, and three of the model's searches.

### Checks of the release

| The check | What changed | As strict? |
|---|---|---|
| `guest_loses_a_mark_with_its_folder` | It must now hold, for update-then-scan too. But it no longer demanded that the file which it deletes exists | **Weaker in its set-up, and restored.** It holds in three runs of three, and shows its bug on 0.5.0 |
| Mixed seed 673 under version 8 | It left `seeds_with_voters_that_return_together_pass` | **Weaker, and it stays so.** The old form fails. It is an expected failure with the same seed and limit, and a known issue |
| `a_standing_queue_sheds_reads_and_then_writes_until_it_has_drained` | A scan is now shed at half of its timeout, as an update is, and not at a fifth. The same five requests have exact results | Yes, for the new rule, which the manual gives. The old form cannot hold beside it |
| `known_issue_takes_are_slow_in_a_large_crowded_fleet` | Four seeds in place of one, which now meets the limit by 0.02 s. The load and the limit are the same | Yes. The bug stays listed, and all four must pass before it can go |
| `known_issue_an_update_at_the_very_end_of_a_gap_times_out` | Plain. The timeout is 60 s and not 1, and the pause is renewed, so 10 ms are still left | Stricter. It must now get 429, however late the request comes |
| `known_issue_takes_time_out_on_slow_processors_after_a_blackout` | Plain, with the same seeds and limit | Stricter |
| `known_issue_an_opening_replaces_an_entry_that_lands_after_its_barrier` | Its name now says that it runs under version 8, as it always did | Yes |
| The bounds on how far two known issues could grow, for forging relays and a thin follower among liars | Gone | Stricter. The tighter bound beside each must now hold |
| `tests/open/cases.toml` | Four scripts went from open to fixed. None went the other way, and none is gone | Stricter |
| The harness of early updates | It has new options, whose defaults give the old steps | Yes |
| `test_the_known_issues_name_just_the_expected_failures` | It excepts one more test that must panic, for the order of locks | Yes. That panic is the rule, and no bug |
| `test_the_table_of_pools_shows_their_use` | Exact cells for the new columns | Yes |
| Unit tests of tickets, ages, packed fields and the roster's file, and the bound on a guest's messages | New arguments, types or names, with the same expected values | Yes |
| `enter-twice` and the other reworded lines of `scripts/weaken` | They follow the code. `claims-starve-values` names another test of the same rule | Yes, as read. `note-stands-still` is coarser: it breaks a function, and no longer one call of it |
| The audit's planted stale scan | It takes its update from the later half of a run, and not from the 50th on | Yes. The plant and the rule that must catch it are the same |
| Three tests in the kernel's model of takes | Each has three more rounds, for which a new process's claims now wait | Yes. The assertions are the same, and two demand that the second process is granted |
| The model's other three searches | They keep their bounds, so they end before some of those later writes | Nearly. With and without the wait they reach the same outcomes, in 0.01%, 3% and 8% fewer states. With three more rounds, none ended in 80 s of processor time |
| `a_refused_claim_leaves_nothing_and_may_be_tried_with_another_amount`, and the test of a liar's amounts | A claim that waits is no longer `undecided` | Yes, for the new rule. One that is only asked for still is, and the first test has both |
| The audit's `bid-kept` | An answer that says `partial` need not keep a past period | Yes, by the manual's rule. Its first form also excused a period that the answer lists, and was narrowed |

### Checks that are newer than the release

| The check | What changed | As strict? |
|---|---|---|
| The four scripts on promotions, four on reused ids, and one on a set-back | They share their steps. A site must lose its saved ids before it can forget one | Yes. Their waits and verdicts are the same |
| The page's eleven expected failures | Plain tests with exact texts. The frozen follower is in an idle fleet, and the test does not time the 10 s | Stricter. Each of the eleven has its case |
| `restored_archive_reports_no_damage` | It must now hold, also for a restore in place | Stricter |
| `a_connection_that_is_used_again_keeps_its_place_for_longer` | It went with its rule, which locked newcomers out | Yes. A new test demands the rule of 0.5.0 again |
| The slow disk that was at times not listed | Plain, with one more speed | Stricter |
| `of_a_crowd_of_small_updates_only_the_first_and_the_newest_are_sent` | Under 600 of 1,000, where its first form had 200 | Yes, for the new rule: a crowd begins at 512 updates, and not at 128 |

### The assumptions

One row is reworded. It said that scans list "known losses" after a disaster, and now says what that list misses, and that a liar's salvage can add to it.
The program is as it was, and the specification of 0.5.0 said so. But **for a user it is a weaker statement**: the reference said that each listed value is known to be gone. It is a correction and no fix, and the reference now has it too.
Six other rows left that page for the known issues, so they count as bugs again. That is stricter.

### The testers' loads, adapted once more

These copies follow the new rules, and are not part of the project. Each rule is in the manual. Three are demanded as well as allowed: a give-back leaves a past period, such a period has nothing free, and a replaced key's value is not added.
Only a lost folder now excuses a forgotten id, and such a grant still fails the run. Four excuses were wider than their rules. Their author then narrowed each, and the reader read those changes but saw no run with them:

| The excuse | What it could hide |
|---|---|
| A reservation with no id stands for a missing one, by the largest amount and not the sum, and even if no list is full | One of two lost reservations in a period |
| `partial` excuses the present period, and any period at a site whose clock can be set | A give-back that keeps too little there. The tester's load had no such check at all |
| Any disaster in a run ends the demand that a give-back leaves a past period | A lowered past before that disaster, or long after it |
| Any answer `given_back` lets its bid be listed as `kept` | A bid that is for sale though its give-back overtook it |
