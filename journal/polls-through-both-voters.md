# A follower's poll, clear of pauses and of views

**Decision.** A near follower polls through both of its voters while they have room, and leaves one that keeps losing. Its views are unpacked on a thread of low priority, and its core runs at the usual one.
On fibre, scan p99 fell from 64 to 77 ms to 52. **Neither change gained anything alone.**

Times are in ms, on [the mixed fleet](../docs/performance.md#method) with 121 voters and 479 followers. "Fibre" leaves out the tenth of the machines that lost most time to other tenants.

## The problem

[The slowest scans](where-the-time-goes.md#single-requests) waited for a paused gateway, or for a core. A traced run on quiet machines had a p99 of 53 at voters and 70 at followers, at the same median. So we sorted followers' scans by when the next view came:

| The view was unpacked | Scan: median, p99 | Its poll: median, p99 | Queued for a core, p99 |
|---|---|---|---|
| 10 to 55 before the scan began | 38, 59 | 34, 51 | 11 to 15 |
| As it began | 42, 70 to 80 | 36, 60 to 65 | 14 to 24 |
| As its answer came | 39 to 45, 67 to 73 | 35 to 40, 58 to 66 | 30 |

[An earlier trace](quicker-followers.md#the-roofline-and-where-the-time-goes) had found no such pattern, and concluded that polls needed no thread of their own. On those machines, paused gateways hid it.

## The way of a poll

| Step | Thread, and its nice value | What it could wait behind | Now |
|---|---|---|---|
| The request | The follower's clients, 0 | Another scan's values | The same |
| The poll leaves | Its core, **5** | A view's 5 ms of unpacking, and every other thread of the machine | Nice 0, behind at most a pairing |
| It is admitted | The gateway's feeder, 0 | Packing and sending views, entries' signatures, handshakes | The same, at whichever voter is first |
| It goes to four hubs | Its reads, 0 | Other polls | The same |
| Four or more reports come | Reads, and **the feeder for each** | | The feeder is woken only once they may be a quorum, and not after its answer |
| The tags are checked | The follower's core, **5** | As above | As above |
| The answer | Its clients, 0 | The next view's values | The same |

No step takes the lock of the voter's core. The four hand-overs between threads remain. To remove the two at the gateway, its read thread would have to hold the TLS connections, and so the views' bytes.

## What each change gave

One run of 15 s each, in turn on the same machines. Every history passed and no call failed. The median machine lost 1% of its time, and the worst 40 to 62%.

| | Fibre: scan median, p99 | Pooled p99 | Acknowledgment p99 | Cellular scan p99 | A voter's and a follower's cores |
|---|---|---|---|---|---|
| Before, and three builds that changed other things | 36 to 38, 64 to 77 | 85 to 126 | 368 to 394 | 152 to 160 | 0.35 to 0.39, 0.073 |
| Both voters, and views on the core's thread | 37, 68 | 77 | 387 | 170 | 0.38, 0.073 |
| One voter, and a thread for views | 38, 66 | 78 | 404 | 150 | 0.39, 0.075 |
| **Both changes** | 37, **52** | 65 | 345 | 133 | 0.38, 0.074 |

Each cause alone makes over 1% of the scans slow, so the p99 moves only once both are gone. With both changes it is 48 to 56 wherever the view falls, and the poll's own is 44.
98% of the polls on fibre went through both voters. About 60 followers left a slow voter in the 8 s of warm-up, and 49 in the next 15 s. That was not run alone.

On another set of machines, three runs with both changes had 55, and two with later changes to the hubs too had 52. Gathering guests' polls for one tick of 2.4 ms in place of two lost there: 37 and 57, against 37 and 55, in one run each.

## Both voters

This [won and lost before](quicker-followers.md#a-gain-that-was-a-loss), when twice the polls passed the fleet's budget. So the second poll must cost nothing when a voter is short.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows whether there is room? | The voter, which says so with each pong: under three quarters of its budget is used, and its rounds are on time | The follower, from late answers. By then first polls wait too |
| How does it say so under wire version 9? | Tags for a nonce of zeros, which 0.5.0 ignores. A voter of 0.5.0 never says so, and gets no second poll | A mark on the second poll, for the voter to drop it. One of 0.5.0 would take that for effort, or serve it in full |
| And if scans become many between two pongs? | At most 8 polls a second go twice, which is the follower's share at the other voter | |
| Among 12 voters or fewer? | One voter. Each gateway is its own hub there, so a second poll is a question to everyone | |
| How is a slow voter found? | It loses by over 10 ms, for more than one poll in nine. Both answers share the follower's pauses and the hubs, so the difference is that voter's | Each voter's own times, which are mostly the fleet's |

The two voters are timed as one gateway. Timed apart, two slow liars that took turns would count as the three witnesses that may teach a follower to wait.
A liar can answer sooner than a correct voter, by asking all voters itself. Its follower then tries other near voters, ever more rarely, and may end with two liars. Those it leaves as before, once they fail it.

In the simulator, with each of 28 voters paused for 60 ms in turn, the longest scan went from 88 to under 45.

## A thread for views

The core lends its stream and a whole view's cells to the driver, which takes two hand-overs a view. Meanwhile only tags and pongs are handled. The first other message waits, and nothing more is read, so TCP still holds back an upstream that floods.

- **The whole thread at nice 0** had [gained nothing](quicker-followers.md#what-each-switch-gave), since views then go before other sites' polls.
- **A lock around the core** would have the poll wait for a thread of low priority.
- **The pairing stays on the core's thread.** It is 1% of the time, and acknowledgments wait for it.
- A follower allows its peers more time while its own timers are late. At nice 0 they seldom are, so the wait of each view for a processor counts too.

A certificate that was held counts that time against its word of the next wave. We added that after 5 to 10% of entries had missed their wave on a full machine, against 2 to 3% without the thread, and have not measured it alone.

A voter that follows still unpacks at once. So does the simulator, but for one test's seeds, in which a view takes 4 to 64 ms.
Like its sibling, that test leaves out fleets of over 16. One of those showed [an old fault among voters](bugs/turns-pass-an-owner-over.md).

## Under overload

`scripts/bench/goodput` at a follower, one run each. These are the calls a second that succeed, and none failed afterwards.

| | Offered | Before | After |
|---|---|---|---|
| Scans over HTTP/1.1, on 10% of a core | 200, 400 | 92, 63 | 88, 60 |
| Updates by the Rust client, on 5% | 5,000, 10,000 | 2,214, 1,799 | 2,044, 2,189 |

With 500 sites on one machine, whose host took 7 to 27% of its time, followers' median scans took 34 and 65 ms with both changes, 56 and 55 without the thread, and 39 and 87 through one voter. So neither showed a cost, within much noise. The thread takes about 2 MiB.

## What stands in the way

The p99 is now 16 above the median, so the rest must come from the median. That is 37: 20 between regions, 3 for the client, and 13 for six short hops and the wait for a hub's turn.
Of the slowest 2%, half had a slow poll. A quarter met voters in the middle of a vote, and waited for their second answers or the certificate.

## A model tester's leads

- While a view is being unpacked, a follower can hold about eight decoded pieces that nothing has checked. By reading, a lying upstream could so make it take over 300 MiB among 100,000 slots. That is [fixed](bugs/unchecked-pieces-fill-follower.md).
- On a very busy machine, followers changed upstream more often than those of 0.5.0.

The second is so. Twelve followers wrote and scanned for 60 s, beside a fleet of 0.5.0 on the same 32 cores, with about 300 runnable threads. These are their moves in three runs, by a gauge that misses any within a second of the last:

| Voters | 0.5.0 | 7b012d54 |
|---|---|---|
| 7 | 3, 3, 4 | 6, 7, 4 |
| 13 | 12, 6, 7 | 20, 12, 24 |

No follower moved over five times, and no call failed. The new fleets finished about as many calls. Among over 12 voters a follower now leaves one that keeps losing by 10 ms, which probably explains most of it. We did not trace that, and changed nothing.
