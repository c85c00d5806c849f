# Goodput at the client port

[A later entry](overload-measured-again.md) has newer figures, and corrects the collapse of updates over HTTP/1.1 below.

**The aim.** At four times what a node can serve, for 20 s, at least 80% of that succeeds, the rest is refused within its timeout, and no call fails from 2 s after. Both clients' scans all succeed at every rate that was offered. The aim is **not met over plain HTTP/1.1, nor for the Rust client's updates** at four times capacity.

**How it was measured.** `scripts/bench/goodput` holds one node of 20 to a part of a core, and doubles its load. A view has 1.2 MB, an update 2 KiB. Each figure is one run, on a crowded virtual machine with a high share of its processors. "Old" is 0.5.0's release build. "New" is an optimised debug build, so its capacity is lower.

Each cell has the calls a second that succeed. In brackets are those that failed other than by a refusal, and after a plus the calls that failed later, of 36.

| Scans over HTTP/1.1, on 10% | 50 offered | 100 | 200 | 400 |
|---|---|---|---|---|
| Old voter | 50 | 90 | 42 (79) + 6 | 6 (140) + 30 |
| New voter | 50 | 58 | 45 | 50 |
| Old follower | 50 | 100 | 46 (78) | 40 (71) |
| New follower | 50 | 100 | 76 | 50 |

| Updates over HTTP/1.1, on 10% | 500 | 1,000 | 2,000 | 2,500 to 3,400 |
|---|---|---|---|---|
| Old voter | 500 | 804 (82) | 791 (1,171) | 56 (3,318) + 12 |
| New voter | 500 | 765 (188) | 791 (1,175) | 84 (2,462) + 5 |

| Scans by 0.5.0's Rust client, on 10% | 200 | 400 | 800 |
|---|---|---|---|
| Old voter | 200 | 0 | 31 |
| New voter | 200 | 319 | 321 |

So [the loss of a fifth to three fifths](late-scans.md) under that client did not show again at these loads. Its cause was not traced. A timer for each waiting scan, and a search of all connections at each charge, were removed meanwhile. On 5% of a core, 500 offered gave 24 with the old node and 2 with the new.

The Python client shares its scans, and all of 500 to 4,000 a second succeed on 5%. With 0.5.0, 92 of 500 did. Its updates supersede each other, and 0.5.0 already served all of 7,650 a second.

| Updates by the Rust client, on 5% | 1,250 | 2,500 | 5,000 | 10,000 |
|---|---|---|---|---|
| Old voter | 1,248 | 172 | 0 | |
| New voter | 1,251 | 758 | 1,020 | 798 |
| Old follower | 1,251 | 2,501 | 0 | |
| New follower | 1,251 | 1,596 | 2,048 | 662 |

None failed later. The load generator does not tell refusals from timeouts. The gain is from [refusing in the client](bugs/rust-updates-collapse.md), to judge by runs on 10% without that: 1,120 and 1,277 of 8,000 succeeded, and all of 4,000. All of its scans succeed, at up to 3,400 a second, where 24 of 500 did.

## What limits plain HTTP/1.1

| Try | Scans that succeed, of 400 a second |
|---|---|
| A line of 32 for each address, with a timer for each answer that waits | 0 and 24, and some failed later |
| A line of 16, one timer for the line, and a search for stuck connections at most every 20 ms | 38 and 50, and none failed later |

A served view takes about 0.9 ms, and a refused scan about 0.15, to judge by the table. The aim needs 0.06. A scan is refused only after its poll, so the next try is to refuse it before that while its line stands.

A small update costs little more than its refusal. Past 1,024 open connections, new ones wait unread, and their callers time out.

## Answers after the timeout

A voter on 2% of a core was given up to 1,000 open calls by an HTTP/2 client with no deadline. The timeout was 5 s, and the figures are the longest waits.

| Scans and updates a second | Before | After the first two changes below | After all three |
|---|---|---|---|
| 5 and 20 | 5.2 s | Not run | Not run |
| 100 and 100 | 4.9 and 7.7 s | 6.0 and 8.7 s | 4.6 s |
| 400 and 400 | 8.1 and 12.5 s | 7.8 s | 8.0 s |
| 1,500 and none | 10.7 and 7.2 s | 24.2 and 6.2 s | 8.6 s |

- Up to 1 MB of updates lay in the client's socket, with later requests behind them. A window of 128 KiB holds that to 134 KB.
- The node dated a request by its socket's newest byte. `arrivals.rs` dates it by the first look that found it.
- Once a turn had used up the runtime's budget, every further request was polled for nothing and woken in reverse order. The turn now ends there. That cause is from reading.

The runs differ more than the columns do, so no change has shown a gain by itself. The window has a cost: at 400 and 400, updates whose bodies waited got 408, and 802 and 1,087 succeeded, against 1,759 and 5,048 before, many of them late. So the window was taken out again.

**The aim of at most 1 s past the timeout is not met** at such loads. One turn of a connection with 1,000 requests takes such a node about that long.
