# Voters took rival cuts in different orders, and a bare quorum met on none

**Found by** simulator seed 521393: 14 members, four of them down, with the least caps and every member cutting at once.

**How it showed.** One round took 6.5 s, and an update 10.9 s, with no liar. Each of the ten voters had vouched for all eight cuts after 2.8 s.

| Cause | Fix | Test |
|---|---|---|
| A voter paces its vouches. From the fourth on, that wait is longer than a cut may hold its place, so the cut was pushed out and went behind all rivals. So did one that came just before the first cutter's | Neither costs a cut its turn | `a_voter_vouches_for_rival_cuts_in_the_order_of_their_cutters` |
| A collector asks for a missing share with a recap, which gets only a voter's last four | Among more rivals than that, it also sends those voters `Unvouched`, and they answer with that share. A voter of 0.4.0 ignores it | `a_collector_gets_the_vouch_that_it_lacks_though_many_have_followed_it` |
| A cutter noticed a jam only at its next turn. If all have just had theirs, as after a common pause, that is n steps away | A jam counts as an objection, so the cutter offers the empty cut at once | `cutters_that_have_all_had_their_turns_end_a_jam_before_their_next` |

Each test failed without its fix.

**Failed attempts.** The last two fixes came first, and the seed still took 11 s. With its settings, four members down and no other fault, the longest wait in 27 s was:

| Fixes | Median of 40 seeds | Worst | Seeds over 5 s |
|---|---|---|---|
| The last two | 5.0 s | 11.5 s | 21 |
| And a cut keeps its turn when the first cutter's comes | 5.5 s | 15.2 s | 24 |
| Or it keeps its place while the voter paces itself | 4.1 s | 7.4 s | 8 |
| All | 3.7 s | 5.2 s | 3 |

**Left.** Those settings are for tests only, and they still come close to the timeout. **Cost.** One more small message for each missing voter in a round with five or more cuts.
