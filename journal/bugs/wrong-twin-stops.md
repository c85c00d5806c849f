# Of two voters with one key, the wrong one stopped, or both

**Found by** a model tester, in three forms.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A voter froze for 3 s and its standby saved a value. Both then exited | The original stopped at the standby's entry, and the standby at the original's card | A card says from which seq its process has signed, and the later to begin goes on | `a_standby_that_has_signed_goes_on_since_its_original_must_stop` |
| A standby that a supervisor kept starting wrote at once, which stopped the original | Peers handed back the standby's own last card, so it saw no rival | A peer also says if it has met the key in two places within 10 s | `a_copy_waits_at_each_start_even_if_it_gets_its_own_last_card_back` |
| A standby with a slow clock stopped its original | Wall clocks counted unless the ages differed from them by a minute | The ages' error is bounded by how long each process had been in touch with peers | `a_slow_clock_does_not_count_if_both_have_only_just_met_their_peers` |

Cards keep their size, so peers of 0.4.0 hand them back. The second fix needs upgraded peers.

**Cost.** A lying peer can make a restarted node wait 3 s before it takes updates.
