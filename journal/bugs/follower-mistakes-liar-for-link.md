# A follower could not tell a slow liar from its own link

**Found by** runs of [600 sites among liars](../followers-shares.md#on-600-sites), and by reading. On a thin link, updates timed out while a follower left several liars. Where a view took 9 s, it finished no scan.

**Cause.** It had one judgment for both: a race, after a patience that had to allow for a full link. So each liar cost over 2 s, and two that dripped taught it to wait longer.
On a really slow link the race came too soon. The rival's view doubled the queue, pongs then took over 8 s, and it closed one correct voter after another. And a view's certificate came after the view, too late for any poll to date it (R17).

**Fix.**

- While it is behind on a very long link, it pings both voters without pause. If pongs are prompt for five round trips, and the view's bytes come at under half the rate that they have had, it leaves the upstream at once. The next voter is dialled meanwhile.
- While the other voter's pongs wait in a queue, it races no one. A voter can feign that, so it is replaced after 2 s, and the next ever more rarely.
- It closes no link for silence while pieces of a view arrive.
- A feeder sends a slow view's certificate first, in a message that guests of 0.5.0 ignore, and sends that subscriber no drafts. The follower polls every 2.5 s meanwhile.

The longest update in ms, among ten voters, on a link that is to 26 slots as 3 Mbit/s is to 600. These are two seeds, which ran for 20 s before and for 9 s after.

| The first voters that it tries | Before | After |
|---|---|---|
| Correct | 1,266, 1,302 | 1,238, 1,302 |
| One drips | 3,506, 3,296 | 2,430, 2,480 |
| Two drip | 5,352, 4,682 | 3,128, 3,842 |
| Three drip | 15,874, 6,494 | 4,464, 4,262 |
| Three stall | 5,242, 5,200 | 3,294, 3,208 |
| Two creep | 5,186, 4,920 | 2,808, 2,624 |

With the certificate ahead and nothing else, views of 9 s gave one scan in 70 s, and 73 dials. Now each view ends scans, with 18 dials.

**Tests.** `a_thin_follower_leaves_several_liars_in_time`, and both in `crates/sim/tests/thin_followers.rs`.

**Cost.** A far follower that is behind sends each voter a ping every round trip. The simulator has no slow start, and no router that lets small packets pass. On such links a correct upstream may be left, three times before the wait doubles. This has not run on real links.
