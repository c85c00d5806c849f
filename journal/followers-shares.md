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
| How long? | Until all excess together is a quarter of the waves' budget. Beside more than f owners of small values, until it is a hundredth, but for at most 2.5 s | One share. A quarter is six times a thin link, and a hundredth would time out seven writers of 64 KiB |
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
