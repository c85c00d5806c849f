# What a late scan costs

**The problem.** A scan is sent the values that have changed since its client's last scan *ended*. Prompt scans so get each round's values once. Once scans overlap, each gets its own copy, which makes them later still. After a pause of 2 s, a load that had taken 135 MB a second took 1,467, and 40% of it still failed 30 s later. [The bug's entry](bugs/late-scans-stay-late.md) has how it showed.

A node cannot merge such scans, since each answer must make sense by itself. So the clients share scans, and the node holds for clients that do not.

## At the node

| Change | Why |
|---|---|
| A scan's token is kept while the scan is open | A later scan could delete it, and the earlier one then got every value. It also showed with no fault: 700 scans a second took 86 MB a second, and with these changes 7 |
| No guesses for a scan that a round has passed by, or on a connection with over two scans open | Four scans at a time each got up to four views that they never returned |
| Four views at a time on a connection, the newest scan's first | 32 that share a link all end late. The newest has the freshest token, so it is the cheapest, and its end makes the next ones cheaper |
| A scan is refused after half of its time in that line | It used to be begun just before its caller gave up |
| A line that stands keeps only its newest 32 | See below |

A view that has not moved for a second counts no more among the four, up to 32 in all, so an unread answer blocks no other. One of 8 KiB or less skips the line. An update-then-scan is never refused there, since its update has been saved.

**The first try lacked the last change,** and failed at 1,400 scans a second: 26% of the scans, in 1,119 MB a second, with a median of 2 s. The scans that waited had taken all 1,024 streams. Newer ones waited in the client with the token of the moment when they were called, so "the newest" was 2 s old. With the change, the same client recovered at 1,400, 2,000 and 2,800. These are single runs on a crowded machine.

**The second try took any line for standing that had not been empty for a while.** A model tester sent 200 scans that drained in 2 s, and one more after 400 ms had 101 of them refused. A line now stands only if the scans that came after its first burst number over three quarters of those that it has sent. The share is under one since a connection whose streams are all taken gets exactly one new scan for each that ends. Up to 32 that were sent before the line formed count too: without them the tester's case still failed, since the connection's buffers took 63 views at once, and the line then did not move for 390 ms. A full line is now shed after about 1 to 2 s, where it was 250 ms, with a timeout of 5 s. The tables below were measured before this change. With it, the old client recovered at 700 and 1,400 scans a second, in one run each. Tests: `a_line_that_drains_refuses_none_though_later_scans_come` and `a_line_that_fills_as_fast_as_it_is_sent_stands`.

A fixed short wait, such as 250 ms, would also refuse a burst of patient scans that the link can carry. A line for the whole node would let one client's slow readers hold up another's scans. Scans on separate HTTP/1.1 connections at first had no line, and now [share their address's](bugs/readers-lose-their-connections.md).

## In the clients

A scan that is sent after a call began is fresh enough for that call, and carries floors that are as high. Two may be out. When one ends, the newest call that waits is sent, and its view goes to all earlier ones. No failure ends another call, but a call that times out unsent reports the node's last refusal.

**The first try was only that rule,** and a model tester broke it in three ways at a healthy node:

1. Scans with a timeout too short to succeed kept both places, and starved those with a long one.
2. The third of three scans failed whenever a scan took over half of the timeout, even with tiny views.
3. Two scans on dead connections blocked all others until their own timeouts.

So only views of 48 KiB or more are shared, since a node sends smaller ones whole anyway. And a call waits for a fifth of its timeout, or 1 s at most, unless a later one with at least its time is out.

It was also tried to send a call itself once that later one had been out for as long. With too little time left, it then failed where the later one would have answered it.

**Cost.** A third overlapping scan of a large view waits. At 1,400 scans a second from one client, the median went from 20 to 33 ms. Such scans can also fail if they take over four fifths of their timeout.

## Measurements

These are from a virtual machine with 32 AMD EPYC cores, with thin LTO. "Old" is 0.5.0. The load generator uses the Rust client, so each side was also run with the other's old release. Every history passed.

In the first two tables, each figure is one run. All ran side by side, on four cores each.

**A pause of 2 s,** with one client that scans 1.2 MB at an observer. The figures are from 20 to 30 s after it.

| Node | Client | At 1,400 scans a second | At 4,000 |
|---|---|---|---|
| Old | Old | **93% fail,** in 1,013 MB a second | Not run |
| New | Old | None fail: 22 ms, 15 MB a second | None fail: 20 ms, 33 MB |
| Old | New | None fail: 33 ms, 1 MB | None fail: 35 ms, 1 MB |
| New | New | None fail: 34 ms, 1 MB | None fail: 35 ms, 1 MB |

Up to 1,000 scans a second, this machine recovered with the old release too.

**Past the knee,** with 38 sites that each have a client, and views of 1.2 MB. Each cell has the scans a second that succeed, and the share of updates that fail.

| Node | Client | 608 offered | 1,216 | 2,432 | 4,864 | 9,728 |
|---|---|---|---|---|---|---|
| Old | Old | 608, 0% | 998, 6% | 1,377, 14% | 1,284, 25% | 1,562, 35% |
| New | Old | 608, 0% | 764, 0% | 1,110, 0% | 1,048, 0% | 656, 1% |
| Old | New | All, 0% | All, 0% | All, 0% | All, 0% | All, 0% |
| New | New | All, 0% | All, 0% | All, 0% | All, 0% | All, 0% |

So in a lasting overload the gain in scans is all the client's. The node alone saves the updates, and **served a fifth to three fifths fewer scans than the old one.** [A later measurement](goodput.md) did not show that.

**600 sites on one machine** under the main job, of which 31 vote, all paused for 4 s. The runs were in turn. Each figure is the calls that failed from 10 s after the pause, of 270,000, with the share of the machine that its host took, where the report gave one.

| Node | Client | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Old | Old | 164,392 | 3 | 0 |
| New | Old | 0 | 11,324 | 213,536 (30%), and it failed before the pause too |
| New | New | 0 (4%) | 0 | 0 (7%) |

That job nearly fills the machine, so these do not show that the node alone is enough for it. Nor are both enough when the host takes much. The first try of both failed 78,299 calls while it took 21%, and had recovered by the run's end. With the old client it failed 142,133 at 15%, and the old release none in a run with no such loss.

**Calm scans.** With 31 voters and 69 followers, the followers' p99 was 17.0 and 16.7 ms with the first try, and 17.4 with the old release, in the three runs of six that the host left alone. With 600 sites, one second before the pause had 467, 289 and 373 ms, against 280, 265 and 299. The two worse ones are the runs that lost 4 and 7%, so that is no verdict.
