# One budget for guests' polls

**Decision.** A voter polls for light sites and followers from one budget, which is less than hubs can always serve. The read path repeats a lost poll, with the code that repeats the voter's own. [The manual](../docs/dev/internals.md#the-feed) has the rules.

## The problem

Two budgets admitted 6,000 and 4,500 polls a second, and regulars' polls came on top. Hubs [dropped what did not fit](bugs/hubs-drop-polls.md). A lost poll was its guest's to repeat, at both of its voters, so a slow fleet got more asks.
Hedging was written three times, and a guest's poll gained nothing from what the voter's own scanner knew of lying hubs.

## The design

| Question | Chosen | Rejected |
|---|---|---|
| Who goes first when the budget is short? | Each poll has a **reach** into the budget's savings, which falls with the voter's place in the guest's order. It needs no queue | Regulars with budgets of their own, whose sum nothing bounds. A share that falls with the place: a correct follower that has moved down its order would find each next voter slower |
| What is a flood? | Over 66 polls a second, which no correct follower makes, or 16 in a row that were not served | A poll that has had to wait, as before. A correct follower that scans a lot has those too |
| Who repeats a lost poll? | The gateway, only each guest's newest, and at eight times the price while the fleet is slow or silent | The guest, which cannot see which block is missing |
| And for a voter that is away? | That voter, as before. Its answers come as datagrams, and can be lost | The gateway too. Mixed seed 673 was then late, on a course that we did not trace |
| How is a rush to the trickle avoided? | It is paced for all guests together | A wait for each: a hundred came due at once, and held up correct followers for 400 ms |

A follower still races its other voter, and a light site another gateway. That is the choice of a gateway, and both keep their own code for it.

## Measurements

`stillframe-sim measure -n 31 --followers 120 --value-bytes 40 --cellular 20% --thin 5% --link-mbit 100 --feed-budget 600000 --settle 1s --warm-up 3s --span 8s`, one run of each. The new build had this change alone, in its first form. Figures are fibre followers' scans, in ms.

| | Before: p99, longest | After |
|---|---|---|
| Calm, with `--work 1.6 --pauses 1 --jitter 1ms --work-spread 1.5` | 42, 50 | 42, 56 |
| `--lie mixed --feed-lie flood --lying-followers 17 --lie-late` | 34, 98 | 34, 38 |

**The review's experiment did not show what it expected:** with the pool unscaled, 17 flooders and 10 liars cost followers' p99 nothing, even before. We did not scale the pool.

Of [the 28 stalled seeds](hundred-thousand-seeds.md#all-of-them), 27 still stalled before the change, and none after it. Seeds 200,000 to 200,099 pass too.

With `--mixed-fleet -n 61 --followers 180 --span 5s --warm-up 3s --settle 2s`, calm scans' p99s on fibre, cellular and thin links went from 60, 142 and 480 to 60, 148 and 550. That is one run of each, with some 300 thin scans, and other fixes lie between the builds.

On real processes, 14 voters and 6 followers served 72 updates and 72 scans with no failure: once with followers of 0.5.0 and new voters, and once with every second site of 0.5.0.

## What failed

- **Spare polls at the usual price.** The flood then drew twice the polls that it had before. We think that flooders on slow links stayed under the rate of a flood, and took all that was spare. Such polls now cost three times as much.
- **Asking the voters directly as well as the hubs.** The further tags took enough of a link of 45 kbit/s that a voter's scan never ended. It is one or the other again.
- **Two hubs for any poll that its guest had found late.** Homes stay troubled for a minute, so that doubled their polls.
- **Further hubs ahead of the shares of guests that rank the voter low.** At a busy gateway they could keep a correct follower's first poll waiting. We found that by reading, after a calm run of 600 sites had slower tails on long links, and have not shown that it was the cause.
- **Spacing questions only after four vain repeats.** With round trips of 2 s a poll ends before that, and seed 66052 stalled again once light sites repeated less.

## Cost

Followers that keep just within their shares at every voter can draw the whole 12,000 a second. They hold up no one who ranks that voter higher. Among 600 voters each has 20 polls a second, so three followers that all scan a lot at one voter share polls sooner than before.
A gateway of 0.5.0 repeats nothing. A poll that both of a new follower's voters lose then waits for its next scan, its next voter, or 5 s.
