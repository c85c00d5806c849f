# A whole quorum of an earlier roster serves it, and no node can tell

**Found by** a model tester, on real processes. It is open.

**How it shows.** Five founders grow to ten, with f = 3, while site 4 is off. After a blackout, the whole folders of three founders are restored. They and site 4 start first,
answer a stale scan of roster 0, and acknowledge an update that the fleet never sees.

**Why no node can tell.** Take a second run, with no change: the four stop when the backups were made, start again, and the fifth site stays down. Each of the four has the same
files in both runs, and hears the same from the same three. In the second they are n−f intact disks after a blackout, and must serve. So they serve in the first.
A rule that waits for the fifth gives up that promise. One that lets a roster lapse with time keeps any fleet down after a long blackout.

**What a node can tell is closed.** One such fact at any one of the quorum stops it, since that node shows its certificate to the rest (H7).

| The node has | Test |
|---|---|
| `roster.proof`, as when only `data/` is restored | `old_disks_that_start_first_after_a_blackout_wait_for_the_rest` |
| A current file | `an_old_disk_with_the_current_file_joins_no_quorum_of_an_earlier_roster` |
| The operator's file after a restart, which `submit` now makes current | `a_restart_leaves_out_a_refused_change_and_submit_then_makes_the_file_current` |
| A newer file with no certificate, once any member at its addresses answers. Until then it only doubts (H6) | `a_site_that_no_one_can_dial_tries_the_addresses_of_a_file_with_no_certificate` |
| A visit from any member, however long the history | `a_site_that_knows_no_member_catches_up_on_a_history_of_any_length` |

**Not used.** A copy of `roster.proof` in the machine's memory, as [first logs](bug-first-log-believed-twice.md) have a note there. It would pass the script, whose blackout only kills
processes, but a real one clears it. A first log can be refused in any later boot, and a used one cannot.
Holding f down until every member has heard of a change would only put the run beyond f, with the same answers.

**Test.** `earlier_roster_serves`, which is expected to fail.
