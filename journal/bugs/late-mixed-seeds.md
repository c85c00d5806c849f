# A few mixed seeds were late after the healing

**Found by** [the mixed seeds](../mixed-seeds.md). Of 0 to 1,249, five had a call that took 5.1 to 8.2 s, counted from 5 s after the healing.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 735 | A needed voter had missed the cut. Collectors reminded no one in a fleet of up to 12, and slow members had made the steps long | They do once a step is over 500 ms | `a_slow_voter_among_a_few_is_soon_sent_a_cut_that_it_missed` |
| 1086 | A voter left the rounds just as its outage ended, since it counted all that time as spent behind | A second with no message at all begins the count again | `one_that_was_behind_as_an_outage_began_does_not_leave_as_it_ends` |
| 672 | A needed voter came back with no view, and left again for the rounds that had ended while it was away | So does a return | `one_that_is_called_back_without_a_view_stays_while_a_quorum_needs_it` |
| 1019 | An outage took the pieces of a voter's first view, and it waited 10 s for them | After 1.5 s of silence it asks again for the last piece. If that comes first, it asks for the rest | `pieces_that_a_blip_has_taken_are_soon_asked_for_again` |
| 1238 | A voter asked a sponsor that was away itself, which cost 1.25 s | It asks those last | `a_peer_that_is_away_too_is_asked_for_nothing_more` |

Each test was seen to fail without its fix.

**Cost.** A link that is only slow may carry one piece twice. A voter whose link is still thin after an outage leaves a second later.

**Left.** In seed 1086 the voter was hidden, and its word that it was away did not reach another hidden one. We think that it had just restarted, and did not know yet that it needed a relay. That was not changed.

## A subscription that was missed

In seed 200006 an update took 8.3 s. A voter came back, and sent its entries to only two of its three row mates. The third had been away too, and a voter reads no subscription while it is away.

**Fix.** A node subscribes again to each neighbour that returns, which costs one small message. **Test.** `a_row_mate_that_returns_is_asked_again_for_its_values`.

## Waits that an outage has stretched

In seed 1389, a voter restarted in an outage. Its step had grown to 11 s, and it set the next repeat of its inquiry by that. So it asked again only 10 s after the healing, and could sign nothing meanwhile.

**Fix.** It asks again once so long a step has halved. **Test.** `a_restarted_voter_soon_asks_again_once_its_outage_has_ended`.

Seed 673 looks alike, and is still late. Four thin voters had restarted in the outage, and a quorum needed them all. They held the newest view 4 s after the healing, but voted only 5.4 s later.
That fits the wait before a muster, which is two steps from the last view, and their inquiries had been 5.35 s apart. No fix was tried.

## A bare quorum never heard that its votes were split

Seed 1400 was late again, at 5.2 s, on a new course. We did not find which change gave it that course. A quorum needed all eleven healed voters. Nine voted for one ballot, and two that had just returned for a higher one.
No collector called that a split, since late members' votes did not count. So every voter waited two of its own steps before its second vote, which took the slowest 3 s.

**Fix.** Late members' votes count if the rest are too few for a quorum. A voter also heeds that word from the spare collectors that it uses when few public members are left, which it did not before.
The round ends 2.5 s sooner, but the call still takes 4.6 s, since the next rounds take 0.8 s each. That was not traced, and the two parts were not measured apart. **Test.** `seeds_with_voters_that_return_together_pass`, which failed without the fix. Seed 673 is still late.

## Still open

| Seed | A call took | Cause | State |
|---|---|---|---|
| 305 | 5.7 s | Four voters that had returned did not vouch for the cutter that the rest followed, so each round took over a second. We suspect that they kept an incumbent of their own, since its cuts were the same | No fix was tried |
| 200244 | 5.4 s | Not traced | It passes since [dead sources are left](dead-source-is-kept.md), which may only have changed its course |
| 1202 | 8.2 s | A needed voter was away and hidden. Its relays were cut off from the healed members, and the only healed public site was away too. So most never learned that it had left, and too few called it. It came back 12 s after the healing, having tried sponsor after sponsor | No fix was tried |
| 673 | 5.8 s | See above | No fix was tried |
| 1400 | 5.2 s in 0.4.1, and 8.0 later | Five voters were away, and a quorum needed all. The last came back 6 s after the healing. They then vouched for each rival cut up to 3 s apart, so one round took 5 s | No fix was tried |

Seeds 305, 1202, 1389 and 1400 were all the late ones from 0 to 2,499 when a lifeline served such voters. Seeds 305 and 1202 now pass, with no change that was aimed at them, so the test runs those too. Each begins with a voter that leaves the rounds and returns.
Since polls are gathered while the rounds are late, 673 and 1400 pass too, so the test is an ordinary one. That may only have changed their courses, and [a later sweep](#under-wire-version-9) found others.
After the fixes of overload and recovery, 673 is late again under version 8, at 5.5 s. It had passed a few commits before, and we did not find which one changed its course. It is an expected failure again, with the same seed and limit. No second reader has checked that.

**Seed 1389, traced on another course,** on which a call took 11.7 s. For 10 s the hidden voter sent its word that it is away, and its inquiry, straight to the other hidden members, and so they never arrived.
Those went on sending it the rounds through their relays. We think that it knew no public member after the outage, and that its next knock was up to 18 s off. Knocking sooner while it knows none was not tried.

Seed 1737 failed as `early`, by a fault of the set-up. An aged fleet began with one certificate, so the check took a live cut of that very round for one whose round had not begun. The check now gets the certificates of the rounds before it too.

## Under wire version 9

Of 7,750 mixed seeds, 22 had a call that took 5.0 to 14 s, which is one in 350. We sorted all by the times of their rounds, returns and starts, and read the messages of four.

| Seeds | Cause | State |
|---|---|---|
| 377 | A voter that took the feed signed a new take whenever two rounds passed it over. Three were certified, each just after the next had been signed, and only the last counts | Fixed: each take gets twice the time of the one before |
| 3092, and by their outlines 1879, 2307, 4054 and 4580 | Two needed voters came back to a round whose cuts they had missed. No cutter repeated one for 7 s | Fixed: a cutter shows its open cut to a voter that returns. All five pass |
| 1389, and by its outline 7140 | A hidden voter that has restarted and is away sends its inquiry straight to other hidden ones, as above. So it has no floor, and signs nothing until it returns | Open |
| 673, and by their outlines 5727 and 7193 | A quorum needs voters that have just returned, and steps are still 1 to 2 s long. In 673 they mustered 2 to 6 s after the healing, and voters then vouched for each rival cut up to 3 s apart. One round took 6 s | Open |
| 7, 609, 3203, 3255, 3385, 4015, 5083, 5719, 6209, 6884, 7377 | Rounds go on, at 0.6 to 2 s each, and the update needs 4 to 12 of them. Most are a first one after a start, which needs R11's rounds and then a take's. Why a far voter needed ten in 6884 was not traced | Open |

`known_issue_a_few_mixed_seeds_are_late` runs some of the open ones.
