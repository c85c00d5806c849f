# Voters that cannot keep up

This goes on from [A site on a very thin link finishes nothing](bugs/thin-link-finishes-nothing.md), which gave such a voter a sponsor. The result is better, and still misses its aim.

**The problem.** In the mixed fleet, a site with 3 Mbit/s still had its polls answered, so few such sites ever went away, and most of their calls failed. The sites on fibre did worse than under 0.3.0.
Voters on starved machines also stayed rounds behind while they heard a quorum, both among 2,000 voters and beside 9,400 light sites.

## On the mixed fleet

Each row is one run of 20 s, after 8 s of warm-up. Pairs are scan / acknowledgment p99, in ms. The drafts were not committed by themselves.

| Build | Stolen time | Fibre | Cellular | Thin sites' scans and updates that fail |
|---|---|---|---|---|
| 0.3.0 | 11% | 386 / 1,485 | 961 / 2,789 | All |
| e0be7b11 | 10% | 2,006 / 3,619, and 853 fail | 2,033 / 3,885, and 92 fail | 81%, 92% |
| First draft | 10% | 242 / 1,273, and 1 fails | 486 / 1,727 | 99%, 99% |
| The same | 9% | 326 / 1,576, and 39 fail | 1,703 / 2,209 | All |
| Second draft | 14% | 4,135, and **1.1% of updates fail** | 3,811, and 1.5% fail | 5%, 17% |

The first draft sized its pieces by a snapshot from before the load. So its first view came as 600 pieces, eight to a round trip, which takes 17 s.
In the second, a view took 1 to 2 s, and the median scan and update at a thin site took 2.9 and 3.7 s. A thin site that we traced came back when its neighbours left their shared line free, and stalled again.
In that run 37 other voters went away too, mostly four to a machine, and the other failures were on those machines. One of them came back after 7 s and left 4 s later. We do not know whether going away helped or harmed them.
We then made both leaving and returning harder. [The later runs](fleet-runs-of-0.4.md) are of that code.

## What changed

What each gains by itself was measured only where a figure is given.

| Change | Why |
|---|---|
| A voter that skips the waves leaves once its snapshot is 1 s, or eight round trips, behind | Answering the polls of 600 takes over half of its link |
| One whose timers are late leaves after twice that, if rounds are brisk and few others lag | A starved machine then has no polls or waves to handle |
| A relay that is away is left at once | Where a whole row is slow, a thin relay ranked with the cellular ones, and was kept. A simulated fleet of 304 hardly showed this: 107 / 633 before, and 105 / 595 after |
| The entry is signed while the last view arrives | R1 allows one for each snapshot. Signed with the ask, it kept the link idle until it was certified |
| Up to seven helpers send pieces | By the usual formula, one connection with CUBIC carries 1 Mbit/s on such a link. Our machine uses BBR and the simulator has no congestion control, so that gain is unmeasured |
| Old messages do not end an absence | In `slow-link`, datagrams from before the word made peers resume the flood |
| An absence outlasts a change of roster | The voter's inquiry under the new roster brought 2,042 messages of the rounds down on it, and now brings none |

We did not build a transfer by datagrams, which needs its own congestion control. Nor do we pack harder: zstd's level 1 makes 288 KB of 600 sites' telemetry, and level 19 makes 185 KB, at under 1 MB a second.

## Wrong guesses

- **Leave whenever 2 s behind, or after 1 s of unanswered polls.** A region that could not be heard then left as a whole, and so did a node that lost only its bulk. A voter now needs a cause, and a certificate within the last second.
- **Leave any relay that says that it skips.** That word is a round trip of 500 ms, which a far member also gives. Where a quorum needed five of those, waits grew to 12 s.
- **Ban a helper whose piece differs from the sponsor's.** A sponsor can cut the true view into other pieces, and so frame them all. The voter now only does without both.
- **Come back at 1 Mbit/s.** The rounds of 600 need five times that. Three views on end must now each come within two round trips and a wave's time.

## The second attempt

On 3d1d3f8a the thin sites failed 11% of their scans and 21% of their updates, about evenly over the run. There were two causes.

**Some sites stayed in the rounds.** One took in 7.2 Mbit/s throughout, since its three neighbours had left it their shared line. Such a link is only a little too thin: polls are answered, and bundles are slow to become stale.
Among 48 simulated voters whose rounds need 8 Mbit/s, one with 7 Mbit/s and a queue of 500 ms left after about 22 s, and its updates took 6.2 s.

**Those that had left had no margin.** A packed view is 298 KB, or 0.8 s of the link, and a round trip must pass before its first piece. An update waits for its entry's turn (one poll and one view), then about 1.3 s for the entry's certificate, and then for that view.
With a poll of 0.3 s, the roofline for the longest update is 1.3 + 1.3 + 1.0 = 3.6 s, of the 4.75 s allowed. In a draft's logs those three took about 2.0, 1.5 and 1.2 s.

| Change | Gain |
|---|---|
| A voter also leaves after 2 s without a view, if values keep coming and rounds are brisk | On the fleet, 22 of 28 left for this cause. All had gone within 5 s of the load's start, and none came back under load |
| Its patience follows the round trip without the queue, and a standing queue counts as a clogged link | With the patience and the first change alone, the longest simulated waits on 5 and 6 Mbit/s were 5.3 and 5.0 s. The standing queue made them 4.0 and 3.8. The fleet's sites ping their neighbours on one machine, so it shows little of this |
| Each helper has eight pieces on their way, and not four | On the fleet, the mean view took 0.90 s, and not 1.06 |
| The entry is signed a number of rounds before the view ends, and one goes with the first ask | Not measured apart. Signing as early as possible made the median simulated update 0.2 s slower |

| Fleet, 20 s after 8 s of warm-up | Stolen time | Fibre | Cellular | Thin | Thin sites' scans and updates that fail |
|---|---|---|---|---|---|
| 3d1d3f8a | 7% | 173 / 922 | 638 / 1,944 | | 298 of 2,799, and 2,362 of 11,084 |
| Draft, four pieces | 5% | 155 / 912 | 756 / 1,939 | 3,592 / 4,678 | None, and 93 of 11,097 |
| Draft, eight pieces | 6% | 175 / 967 | 751 / 2,184 | 3,739 / 4,446 | None, and 47 of 11,051 |

Each row is one run, and the first was on other machines. With the warm-up, 6,635, 3,265 and 2,854 operations failed.
The drafts signed two and a half rounds ahead. Most of their slow polls had waited for an entry that was signed in the view's last 0.3 s, so that became three and a half. No run above has that.

With these changes `a_bare_quorum_is_soon_quick_after_links_that_kept_changing` failed. The first certificate after a stall of the whole fleet made a voter leave, just when a quorum needed it. Its wait now begins again after such a stall.

Packing harder was tried again. In pieces of 16 KiB, zstd's levels 1, 12 and 16 make 298, 239 and 202 KB, in 4, 70 and 205 ms. Helpers pack on the rounds' thread, so level 1 stays.

### Sponsors that dole a view out

A view was allowed 30 s, and twice that after each failure. A shorter deadline would have to double too, or a link that had become slower would never finish.
So a view that takes three times the usual now keeps coming, while the next sponsor tries to beat it. Each liar costs those 3 s or so, and a poll. The usual time rises only after three sponsors on end have been slow.
The price is paid when a link really does become thinner. At a tenth of the rate, the first three simulated views were 10.7 s apart, where later ones were 8.8.

## Open

- `slow-link` is still slow, and has failed at times. Its first scan took 14 and 19 s with a draft of the second attempt, on a machine so busy that the healthy nodes failed calls in the first of those runs. On a13ffee7, seeds 0 and 1 passed, with 16 and 20 s.
  Each second before the voter leaves adds several seconds of datagrams to the test's proxies.
- When a load begins, a thin site needs about 3 s to leave, and 2 to 3 s for its first view. Its first calls time out.
- A sponsor waits only 1 s for an entry. If that is too short, the update needs another view, and times out. That happened in 1 view of 401.
- A voter that restarted on a thin link [once stayed out](audit-of-0.4.md#a-stall-that-was-seen-once). In 48 simulated runs of that plan, without its liars, it always voted within 3 s of its link's recovery.
- `scripts/bench/regions` has the case `some-thin`, whose only run was on an overloaded machine, where healthy nodes failed too.
- We did not reproduce the starved voters' stall in the simulator. Only unit tests cover their leaving.
