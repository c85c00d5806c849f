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

## Open

- `slow-link` still fails at times. On 1d4a5fe5, seed 0 failed beside other tests and was not traced, and seeds 2 to 5 took 15 to 17 s. A draft that left sooner took 15 to 23 s for seeds 0 to 4 on a quiet machine, but made the first wrong guess above.
  Each second before the voter leaves adds several seconds of datagrams to the test's proxies.
- When a load begins, a thin site needs 3 s or more to leave, and about 3 s for its first view. Its first calls time out.
- `scripts/bench/regions` has the case `some-thin`, whose only run was on an overloaded machine, where healthy nodes failed too.
- We did not reproduce the starved voters' stall in the simulator. Only unit tests cover their leaving.
- No test covers the limits on a sponsor that doles a view out or sends oversized values. A guest has no such limit on the size of what its gateway sends.
