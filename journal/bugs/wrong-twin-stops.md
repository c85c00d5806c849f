# Of two voters with one key, the wrong one stopped, or both

**Found by** a model tester, in five forms.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A voter froze for 3 s and its standby saved a value. Both then exited | The original stopped at the standby's entry, and the standby at the original's card | A card says from which seq its process has signed, and the later to begin goes on | `a_standby_that_has_signed_goes_on_since_its_original_must_stop` |
| A standby that a supervisor kept starting wrote at once, which stopped the original | Peers handed back the standby's own last card, so it saw no rival | A peer also says if it has met the key in two places within 10 s | `a_copy_waits_at_each_start_even_if_it_gets_its_own_last_card_back` |
| A standby with a slow clock stopped its original | Wall clocks counted unless the ages differed from them by a minute | The ages' error is bounded by how long each process had been in touch with peers | `a_slow_clock_does_not_count_if_both_have_only_just_met_their_peers` |
| An upgraded voter woke beside a standby on 0.4.0 that had written. Both exited, in 5 tries of 5 | That release gives way to any older process that names it | A process that has been paused for 3 s names no other life until it has a fresh view, or for 10 s. The standby's entry stops it first | `a_process_that_has_been_away_does_not_name_its_standby_at_once` |
| An original that a standby had displaced wrote again before the two met. Both exited | Its card still had its first entry of all | The first entry after a displacement gives a new title | `one_goes_on_although_a_displaced_original_writes_before_it_meets_its_standby` |

Cards keep their size, so peers of 0.4.0 hand them back. The second fix needs upgraded peers.

**Cost.** A lying peer can make a restarted node wait 3 s before it takes updates. A standby that has not written outlives a woken original's return by up to 10 s, and stays if it writes in that time.
Beside 0.4.0, both can still exit if the original needs longer than that for its first view. A first try went by a quorum's answers, and still failed 3 times in 15, since the view came seconds later.
A second took any time with no fresh view for an absence. A model tester showed that a copy then took the slot of a healthy original, after the fleet had lacked a quorum.

That left out a voter that was cut off. A model tester restarted its standby, which thus forgot that it had signed, and both exited in 12 tries of 12.
Now a process that misses a quorum of its peers, or all, counts as absent too (`restarted_standby_stops_with_original`). A first try needed all, and another tester cut off two sites together. So after that many peers were down, a copy that writes at once can still take its place.

**Left.** Both still exit if the original needs over 10 s for its first view. `slow_voter_stops_with_its_standby` shows that on a line of 100 kbit/s. A longer wait was not built: there may be no view until one of the two has stopped.
