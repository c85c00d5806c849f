# Eleven bounds were checked only under wire version 8, or after a first write

**Found by** a model tester, who read [what became of the tests](../wire-9.md#the-scripted-tests-under-version-9) when version 9 became the default.

**How it showed.** Eight tests were pinned to version 8 since they fail under 9, and thirteen had their members write once beforehand. So CI said nothing of what new fleets run.

**Fix.** None was aimed at most of them: these are open, unless the table says otherwise. Each bound now also runs under version 9, with its own seeds and limit, and an open one is expected to fail. The earlier tests are as they were.

| `known_issue_…` | Limit | Version 9 | Cause |
|---|---|---|---|
| `a_link_that_has_just_become_thin_stalls_a_bare_quorum` | 5 s | 6.1 s | Repeats queue before pings show the link |
| `a_quorum_that_needs_the_slow_members_takes_more_round_trips` | No late seed of 24 | One | Not traced. It has passed since [a fix to the choice of hubs](dead-hub-before-slow-one.md), and is a plain test |
| `hidden_voters_whose_relays_have_died_are_called_back_late` | 5 s | Over that in seed 0 | Not traced. Since the changes to stalled rounds and follower mode, 12 seeds take 3.0 to 4.5 s. None of 64 is late, and those are plain tests |
| `a_calm_fleet_asks_further_hubs_now_and_then` | No poll | 1 of 471 | Not traced. Its one seed has passed since [the beat was mended](../quicker-polls.md), and is a plain test |
| `a_cutter_that_no_relay_reaches_slows_the_rest` | A median 25% longer | 27% | Not traced |
| `a_cutter_with_a_twin_does_not_stand_on_far_links` | Each seed reaches its case | One does not. That may be the script's fault | Not traced. Since owners repeat less, 64 seeds reach it, and a plain test runs them all |
| `very_far_links_are_slower_under_wire_version_9` | 12 late seeds of 96 | 15 | Not traced. These seeds now meet the bound, and are the plain test `very_far_links_are_no_slower_under_wire_version_9`. No others were tried |
| `a_light_site_that_signs_ahead_passes_its_rate` | 60 values | 61 | [Fixed](light-site-outruns-its-rate.md), and a plain test |
| `a_lone_first_update_takes_over_four_round_trips` | Four of 20 ms, and two syncs | 153 ms | A take |
| `first_updates_wait_for_over_two_rounds` | A p99 of 130 ms | 184 ms | A take |
| `first_updates_that_begin_at_once_make_small_waves` | 240 bundles a second | 252 | A take |

The other ten of the thirteen bound no first update's time. They need a value in the next round to reach their case, so without the write they would only miss it.

The first six rest on one or two seeds. A change to the core can make one pass with no cure, so try other seeds before you take its row out of the known issues.
