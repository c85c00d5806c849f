# Followers' large values share a part of the waves

**Decision.** A follower's value is free up to 4 KiB, or twice a voter's. For the excess it rests before its next large value, and longer the more followers do the same. That holds with no setting. [The manual](../docs/followers.md#large-values) has the rule.

## The problem

Among 600 sites, 40 lying voters and 100 hostile followers [made calls fail at all kinds of site](quicker-followers.md#liars-on-600-sites), unless the roster capped followers' values. Followers came under the voters' turns for large values, which have three gaps:

- Values of up to 16 KiB take no turn. 17 followers that write those at random add 270 KB to each view, which has 60.
- No one takes turns where most values are large. Liars cannot be most of the voters, but they can be most of the owners.
- A turn is one round in many, and a follower's entry is for whichever round it last saw.

## What no rule can do

A hostile follower that writes 16 KiB looks like a correct one. If 100 of them are to be acknowledged within 5 s, they put 320 KB a second into the views, and a link of 3 Mbit/s carries 357.
So either those writers' calls time out, or the thin link's do. **We serve the writers,** since a fleet with no liar must not fail calls. Only the operator knows better, and can still cap them.

## The design, and what else was weighed

| Question | Chosen | Rejected |
|---|---|---|
| What is free? | 4 KiB, or twice the size that more than f voters' values reach. Or whatever cap the roster gives that follower | The median of all owners, which hostile followers can raise. Packed bytes, which a lying gateway can inflate, and which would slow 2 KB of random bytes |
| Who waits? | A follower pays after a large value, so one that writes them seldom never waits | Turns by round, for which a first value waits half a cycle. An equal share of bytes for each of 479, which is either 20 s for 64 KiB or too much for a thin link |
| How long? | Until all excess together is a quarter of the waves' budget. Beside more than f owners of small values, until it is a hundredth, but for at most 2.5 s | One share. A quarter is six times a thin link, and a hundredth would time out eight writers of 64 KiB |
| Who counts? | Every voter, from the certified views. Relays allow half of the rest | The gateway alone: a follower can use any of 121, and 40 of those lie. The view alone, which a small value in between would clear |
| If all save up for one wave? | A gateway sends one large entry a round, or its part of half a second's budget | |

## In the simulator

One run each, of the two tests in `lying_feeds.rs`. The hostile followers write 16 KiB at random in every round.

| | No rests | With them |
|---|---|---|
| What a correct follower is fed among 30 hostile ones, in MB a second | 7.0 | 0.19 |
| Among 120 | 9.0 | 0.86 |
| Its acknowledgments there, p90 in ms | 284 | 138 |
| Acknowledgments on 3 Mbit/s among 32 hostile ones, median / longest | 4,228 / 6,048 | 764 / 1,880 |
| A correct follower's 64 KiB, about every 2 s among those, median / longest | 56 / 98 | 460 / 2,008 |

The last row is the price. That follower waits whenever it writes within 2.5 s of its last value.

## The questions for the fleet

One machine has neither 600 sites' views nor their real TCP, and a simulated run of that size had not ended after 20 minutes.

1. With no cap, which calls fail among 40 lying voters and 100 hostile followers, before and after this change?
2. Does [a shorter difference](thin-followers.md) bring followers on 3 Mbit/s to their aim, and what does it cost on fibre? Which other switch helps?
3. Do thin voters [stay out of the rounds](follower-mode.md#they-still-came-back)?

## On 600 sites

These have 121 voters and default settings. 40 voters tell `--lie mixed`, and they and 100 followers `--feed-lie mixed`, from the end of the warm-up. One run of 15 s each, and every history passed.
Pairs are scan / acknowledgment p99 at correct sites, in ms. Calm has 75 / 400 on fibre, 180 / 530 on cellular links, and about 1,400 / 2,100 on thin ones.

The liars run on the fleet's own machines. One that gorges fills the line that it shares with three correct sites, and one that floods fills their processors. "Apart" leaves out those 32 machines.

| | Fibre, pooled | Voters | Cellular | Thin: medians | Failed calls: fibre, cellular, thin | The oldest slot, median | A voter's Mbit/s: median, most |
|---|---|---|---|---|---|---|---|
| No rests | 3,252 / 3,909 | 3,686 / failed | Failed | 1,636 / 3,088 | 542, 3,597, 1,758 | 7.7 s | 58, 96 |
| The same, apart | 2,317 / 2,382 | 1,593 / 2,887 | 1,726 / 2,704 | 1,597 / 3,023 | 62, 0, 1,420 | 6.5 s | |
| **With rests** | 2,661 / 2,493 | 2,846 / 4,153 | Failed | 662 / 1,699 | 165, 2,660, 816 | 6.4 s | 47, 65 |
| The same, apart | 2,238 / 2,078 | 477 / 1,649 | 1,455 / 2,509 | 634 / 1,662 | 17, 2, 461 | 3.0 s | |
| That, and thin followers race a silent upstream sooner and an arriving view later | 1,906 / 2,552 | 2,059 / 3,846 | Failed | 618 / 1,639 | 72, 2,327, 1,192 | 5.7 s | 49, 64 |
| The same, apart | 1,757 / 2,044 | 507 / 1,850 | 1,729 / 3,072 | 596 / 1,601 | 0, 64, 891 | 3.1 s | |

**So large values are now a small part of the cost, and the aim is still missed.** It is that no call fails, and that waits stay within twice calm. Apart, 480 of about 145,000 calls failed, and the p99s are 4 to 25 times calm.
These machines lost 8 to 10% of their time at the median. [The earlier runs with a cap](quicker-followers.md#liars-on-600-sites) had half these waits, on other machines, and this set had no such run.

| Stage | The least | What the logs show |
|---|---|---|
| **Leaving a lying upstream on a thin link** | A poll of 0.2 s to see it, and 0.2 + 0.5 s for the rival's view | 1 to 1.6 s of patience, and 1.1 s for the view. A third of the voters lie, so one thin site in nine meets two in a row, and an update then needs 5 s |
| Rounds among lying voters | 150 ms | About 250. The cut leaves after 120 ms, and 18% of voters' entries miss it |
| Scans on fibre | A hedge, at 80 ms | Followers dial 10 to 30 times in 15 s, where a calm one has two dials in all. We did not trace whether lying gateways or the floods' share of the polls is the cause |

Racing sooner made thin links worse, since a needless race costs them a view. The attempts before it were to keep more views for a rival and to begin more handshakes a second, which [both helped](quicker-followers.md#liars-on-600-sites).
A follower cannot tell a liar that drips from a full link of its own. A voter in follower mode can, by pings to its other voter, and giving followers that too is the next thing to try.
