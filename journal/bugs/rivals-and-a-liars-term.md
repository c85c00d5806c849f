# On far links, a liar's term put a contested choice off for half a minute

It was a known issue, left by [the fix for leapfrogging rivals](rivals-leapfrog.md).

**How it showed.** In the simulator, with two signed rivals, a silent liar and round trips of 100 ms, a change took 32 s, so `roster submit` would time out.

**Cause.** A term was 64 rounds, however long those took, and nothing ended it sooner. It also bound every member that had ever changed sides, even when no rival could win any more.

**Fix.** Terms are gone. A hidden bid is at most one level above one that a quorum backed, so it can outrank the best bid only while some member of each quorum withholds its commitment.
Only such a member rations its backing, only for its best bid, and only from level 4 on. The bid's hash orders the members, and one more is served after each turn, on the member's own clock.
A correct member that is served first shows the next level, which outranks all that is hidden. So liars go on only while one of them is first for each bid, about one time in three at most.
A turn is 500 ms at level 4 and doubles with each level, so all members reckon it alike and it comes to suit any network. Liars cannot stretch it by raising one rival alone, since that bid is then not contested.
As a turn begins its member is shown the bid, which liars may have kept from it. The rules for what may be signed are as before, so H5's safety is untouched.

**Tests.** `crates/sim/tests/traces/duels.rs`: the silent liar, and liars that leapfrog on far links. With 4, 13 and 40 members and round trips of 100 ms, the change took 1.0 to 2.4 s from level 4. With 4 members it took 0.7 to 1.2 s on a near network, and 1.9 to 3.5 s with round trips of 300 ms.
It was not run on real nodes.

**Cost.** A contested bid waits at least one turn, so on a near network the best case is 0.7 s, where it was 0.2 s and the worst 6 s. Each member that contests it sends it to one member in each turn, and a campaign from level 4 on sends its bid to all.
Liars that are first for three or four bids in a row can still take a change past 5 s. That is reckoned at a few contests in a hundred, with f liars.

**Ways not taken.** Turns that follow each member's measured pace: liars need only the quickest members, and a correct campaign the slowest. A term that favours one rival: liars collect backing for it and then show the other.

## The tail

A model then ran 147 contests among seven simulated members with two liars. Turns that double with each level made the few long ones very long, so they now double with every third.

| Levels for each doubling | Longest at 100 ms, and how many over 5 s | At 300 ms | At 600 ms |
|---|---|---|---|
| 1, as before | 7.8 s, 2 | 9.3 s, 6 | 11.6 s, 46 |
| 2 | 4.8 s, 0 | 6.3 s, 2 | |
| 3 | 3.8 s, 0 | 5.4 s, 2 | 11.3 s, 46 |

The medians did not move. The test is `liars_that_are_first_for_several_bids_do_not_outlast_the_timeout`.

**Cost.** A network that needs longer turns takes three times as many levels to get them. During an upgrade the two releases reckon turns differently from level 5 on, which can lengthen a contest.

**Still open.** Liars can be first for any number of bids, ever more rarely, so no length of turn ends the tail (`known_issue_a_few_contests_outlast_the_timeout_on_very_far_links`). Nothing was tried for over f faults, which no promise covers.
