# The cost of each interface

**The problem.** A scan of 31 values of 64 KiB took 3.9 ms as raw CBOR, 11.9 in Python and 18.1 by `scan --json`. Nothing timed the other calls.

`scripts/bench/interfaces` now times four calls through six interfaces, at three sizes of fleet and of value. Its server is the node's own with no protocol behind it, and every view is new.
Real nodes would bury these costs in the protocol's wait, and 600 of them with 64 KiB values do not fit on one machine.

The figures are the range of three runs' medians, in ms, with the old and new code in turn on an idle 32-core virtual machine. Each row has one change, so it shows that change's own gain.

| Call, with values of 64 KiB | Change | 100 slots | 600 slots |
|---|---|---|---|
| A scan as raw CBOR | | 3.0 to 4.2 | 14 to 24 |
| `scan --json` | Prints while it receives | 34 to 38, then 13 to 19 | 160 to 180, then 63 to 69 |
| `update --scan --json` | The same, where it had decoded CBOR and written JSON | 50 to 55, then 15 to 19 | 267 to 286, then 52 to 67 |
| `watch --json` | Writes base64 itself, 128 KiB at a time | 25 to 39, then 13 to 15 | 240 to 269, then 82 to 108 |
| A scan by `AsyncClient` | CBOR, decoded as it arrives | 15 to 19, then 6 to 9 | 121 to 136, then 47 to 71 |
| Its watch | The same | 14 to 20, then 5 to 8 | 165 to 170, then 31 to 34 |

All three commands also widen their pipe to 1 MiB, which was not timed alone. A watch does so only for large views: at first it always did, which gave a slow reader 16 times as many old ones.

**What cost the time.** Mostly page faults: each interface held a view two or three times, in fresh memory. Next, serde searched base64 for characters to escape, and msgspec decodes base64 at only 0.6 GB/s.

**A wrong guess.** The first decoder called cbor2 once for each slot. That takes 1.5 µs a call, so 600 small values went from 1.0 ms to 2.6, slower than JSON. It now decodes as many slots at once as have likely arrived.

**Not used.** msgspec decodes MessagePack straight into the client's types, in 0.21 ms for 600 values of 2 KB where cbor2 takes 0.75. But the node would need a third format, and it cannot decode part of a view either.

## What that left

The aim was for Python and the commands to take at most twice as long as raw CBOR on large views. **That is missed,** except by some of Python's calls with values of 64 KiB. These are the ranges of three runs' medians at `2e6614c`, in ms:

| A scan of | Raw CBOR | curl, JSON | `scan --json` | Rust | Python | asyncio |
|---|---|---|---|---|---|---|
| 4 values of 100 bytes | 0.11 to 0.15 | 0.2 to 0.4 | 1.3 to 1.7 | 0.2 | 0.7 to 0.9 | 0.4 to 0.6 |
| 31 of 64 KiB | 1.5 to 2.0 | 4.5 to 5.7 | 5.1 to 7.4 | 1.4 to 2.2 | 2.9 to 3.9 | 2.9 to 4.0 |
| 100 of 64 KiB | 3.4 to 4.5 | 12 to 17 | 13 to 15 | 3.6 to 6.1 | 7.4 to 9.7 | 7.0 to 8.1 |
| 600 of 2 KB | 1.1 to 1.6 | 3.5 to 3.8 | 4.9 to 5.8 | 1.4 to 1.6 | 4.7 to 6.3 | 3.5 to 5.4 |

On large views the commands now take about as long as curl. Both get a third more bytes as base64, and copy them twice more through a pipe. Python pays about 4 µs for each slot, and twice that with [values ahead](values-ahead.md),
which this server gives no wait to hide behind.

A watch slept until its next view was due, and a sleep that is already due lasts until the timer's next millisecond. Without it, a watch of 4 small slots as raw CBOR went from 1.24 to 1.30 ms to 0.14 to 0.17.

## A second pass

The benchmark gained reserve, views of 10,000 slots, a share of changed slots and a quorum's wait. **The worst gap was at the size that nobody had timed.** Two loops took time in the square of a view's size.
The ranges are of three runs' medians in ms, with `aba8ee6a` and `48353cbf` in turn on an idle 32-core virtual machine. Both were built without link-time optimisation.

| Change | Case | Before | After |
|---|---|---|---|
| The Rust client looks for an item's end from where the last frame ended (`15be1db7`) | Its watch of 10,000 slots of 2 KB | 854 to 892 | 43 to 56 |
| | `watch --json` | 908 to 1,042 | 61 to 84 |
| The node looks for values to hand over from where the last item ended (`48353cbf`) | A scan of those by the Rust client | 141 to 153 | 26 to 37 |
| A command's connection and its printer take turns (`475a7032`) | `scan --json` of 600 slots of 64 KiB | 58 to 62 | 41 to 52 |
| | Of 600 slots of 2 KB | 3.9 to 5.0 | 3.8 to 4.8 |
| | Of 10,000 slots of 2 KB | 65 to 76 | **83 to 110** |
| Python does less for each slot (`cadf9da7`), and glibc keeps its freed memory (`3dafa4a7`) | A scan of 600 slots of 2 KB by `AsyncClient` | 5.2 to 6.1 | 3.1 to 4.4 |
| | Its update-then-scan | 2.9 to 3.3 | 2.1 to 2.4 |

The command's change cut its page faults from 2,258 to 658 in the first case. We did not find out why the third case lost. It stays because a command no longer holds megabytes of an answer while its reader keeps up.
Python's two changes were timed apart only on a busy machine. The first took a scan of 10,000 small slots from 52 to 60 ms of processor time to 34 to 37. The second took a plain scan of 600 from 179 to 331 page faults to 12.

These are the medians of the three runs at `48353cbf`:

| Slots | Call | Raw CBOR | curl | Commands | Rust | Python | asyncio |
|---|---|---|---|---|---|---|---|
| 4 of 100 bytes | Update | 0.17 | 0.54 | 1.8 | 0.29 | 0.88 | 0.67 |
|  | Scan | 0.11 | 0.50 | 1.9 | 0.19 | 0.83 | 0.47 |
|  | Update-then-scan | 0.14 | 0.54 | 1.8 | 0.35 | 1.2 | 0.73 |
|  | Watch | 0.15 | 0.17 | 0.39 | 0.47 | 0.55 | 0.27 |
|  | Reserve | 0.17 | 0.51 | 1.3 | 0.24 | 0.93 | 0.45 |
| 4 of 64 KiB | Scan | 0.30 | 1.2 | 2.3 | 0.40 | 1.1 | 0.90 |
| 100 of 100 bytes | Scan | 0.15 | 0.59 | 1.9 | 0.29 | 0.94 | 0.51 |
| 100 of 64 KiB | Update | 0.31 | 0.71 | 2.0 | 0.56 | 1.5 | 1.3 |
|  | Scan | 4.0 | 15 | 12 | 5.3 | 7.0 | 7.2 |
|  | Update-then-scan | 2.7 | 13 | 13 | 4.0 | 5.3 | 5.7 |
|  | Watch | 4.0 | 14 | 12 | 5.2 | 6.0 | 5.4 |
|  | Reserve | 0.48 | 0.65 | 1.5 | 0.41 | 0.87 | 0.70 |
| 600 of 256 bytes | Scan | 0.59 | 1.2 | 3.0 | 0.86 | 2.4 | 2.1 |
| 600 of 2 KB | Update | 0.27 | 0.52 | 1.5 | 0.40 | 1.2 | 0.85 |
|  | Scan | 1.1 | 3.6 | 4.7 | 1.3 | 3.4 | 3.2 |
|  | Scan, beyond a quorum's wait of 10 ms | 1.1 | 3.6 | 4.6 | 0.76 | 2.6 | 2.1 |
|  | Update-then-scan | 1.0 | 3.2 | 4.3 | 1.5 | 2.5 | 2.2 |
|  | Watch | 1.1 | 3.1 | 3.0 | 1.5 | 2.5 | 2.5 |
|  | Watch, where a tenth of the slots change | 0.40 | 0.46 | 0.79 | 0.64 | 0.73 | 0.50 |
|  | Reserve | 1.0 | 1.5 | 2.6 | 1.4 | 1.8 | 1.7 |
| 600 of 64 KiB | Scan | 14 | 70 | 52 | 26 | 50 | 40 |
|  | Update-then-scan | 20 | 73 | 51 | 41 | 46 | 24 |
|  | Watch | 13 | 64 | 80 | 39 | 31 | 28 |
| 10,000 of 256 bytes | Scan | 5.2 | 7.7 | 10 | 12 | 26 | 25 |
| 10,000 of 2 KB | Scan | 15 | 47 | 94 | 28 | 63 | 72 |

**The aim of twice raw CBOR is still missed.** With 100 values of 64 KiB, Python takes 1.4 to 2.1 times as long, and with 600 of 2 KB, 2.2 to 3.1 times. On those views the commands take 2.7 to 4.8 times, which is about what curl takes.

A scan of 10,000 slots should cost no more a slot than one of 600. That holds through every interface with values of 256 bytes. With 2 KB it holds for raw CBOR and curl, and **the commands and clients take 1.1 to 1.35 times as much a slot.**

| Weighed and not built | Why not |
|---|---|
| Another layout or decoder for Python. For 600 values of 2 KB in the cache, the decoder took 0.41 ms, a loop over `struct` 0.22, CBOR in columns 0.13 and MessagePack 0.11 | A scan of four small slots already takes 0.5 to 0.8 ms. None of these would reach the aim, and each needs a parser of our own or a third format |
| `vmsplice`, since writes to the pipe are 30% of a command's processor time | A reader that splices the pages on would see them change |

## What a node's HTTP thread costs

Under the main load with about 32 nodes on a busy machine, it took a tenth of the processor time of the nodes and their load together, and woke 47 times a second. The allocator had 29% of its samples, probably because a thread that wakes finds its caches cold.
No other function had over 3.1%. In scans of 600 slots of 2 KB, the largest part was the copy of the values, at 15%.

Two layers of middleware boxed a service and a future for each request. The connection now chooses among three routers (`c2376559`). In one run in which half of the nodes had each build, the thread took 9.3 ms a second before and 8.6 after. That is under 1% of a node.

Tickets are 20 of its 45 requests a second. We again [left them](values-ahead.md), since a mistake there lets an old update undo a newer one.

## A third pass

The benchmark gained the commands' tables, which are what they print without `--json`, and values that are text. **Again the worst gap was where nobody had looked:** a table of text took up to 40 times as long as raw CBOR.
The ranges are of three runs' medians in ms, with `cb7b23fa` and `231b1f3f` in turn on an idle 32-core virtual machine. Both were built without link-time optimisation. The text is a line of JSON with one character beyond ASCII.

| Change | Case | Before | After |
|---|---|---|---|
| One large view is no shortage of memory (`30f91e2a`) | `scan --json` of 10,000 slots of 2 KB | 96 to 104 | 37 to 39 |
| Values ahead go in lists side by side (`4dae1c13`) | Python's scan of 10,000 slots of 256 bytes | 26 to 43 | 15 to 24 |
| | Of 600 slots of 2 KB | 3.6 to 5.3 | 2.5 to 4.0 |
| | The same by `AsyncClient` | 3.0 to 4.6 | 3.2 to 4.2 |
| | The Rust client's scan of 10,000 slots of 256 bytes | 11 to 14 | 8.2 to 10 |
| A table skips over plain text, and is printed as it is made (`cc3186d8`) | `scan` of 31 texts of 64 KiB | 43 to 48 | 5.8 to 6.9 |
| | Of 600 texts of 2 KB | 28 to 30 | 6.3 to 7.3 |
| | `update --scan` of 10,000 binary values of 256 bytes | 16 to 18 | 12 to 17 |
| A watch shares the node's writer of JSON (the same commit) | `watch --json` of 10,000 slots of 256 bytes | 11 to 13 | 9.2 to 12 |

Only its own change can touch each case, except that `scan` takes values ahead too.

**Why `scan --json` had lost in the second pass.** The node took a view of over 16 MiB for a shortage of memory, and sent it in chunks of 8 KiB. The command's connection and its printer took a turn for each.

**The lists** had been weighed before, as a third format. But no release has values ahead, so they could replace its maps. A value's name also shrank by 23 bytes.

These are the medians of the three runs at `231b1f3f`:

| Slots | Call | Raw CBOR | curl | `--json` | Table | Rust | Python | asyncio |
|---|---|---|---|---|---|---|---|---|
| 4 of 100 bytes | Scan | 0.20 | 0.11 | 1.5 | 1.1 | 0.19 | 0.80 | 0.54 |
| 31 of 64 KiB | Scan | 1.4 | 4.3 | 4.9 | 3.9 | 1.5 | 2.7 | 2.2 |
| | Scan of text | 1.1 | 4.1 | 4.6 | 6.0 | 1.8 | 3.1 | 2.5 |
| | Update-then-scan | 1.6 | 4.4 | 4.8 | 4.6 | 2.0 | 2.7 | 2.6 |
| | Watch | 1.7 | 3.8 | 4.4 | | 2.2 | 2.6 | 2.3 |
| 600 of 2 KB | Scan | 0.81 | 3.9 | 4.1 | 4.0 | 1.3 | 3.0 | 3.4 |
| | Scan of text | 1.1 | 3.2 | 4.3 | 6.9 | 1.6 | 4.0 | 3.5 |
| | Update-then-scan | 1.1 | 3.2 | 4.2 | 4.5 | 1.9 | 2.7 | 3.0 |
| | Watch | 1.1 | 3.2 | 3.3 | | 1.5 | 3.0 | 2.3 |
| 10,000 of 256 bytes | Scan | 5.6 | 7.9 | 10 | 17 | 8.9 | 17 | 20 |
| | Scan of text | 6.6 | 7.1 | 11 | 20 | 9.0 | 16 | 17 |
| | Update-then-scan | 3.7 | 6.4 | 8.7 | 12 | 5.6 | 13 | 11 |
| | Watch | 4.6 | 7.6 | 10 | | 7.5 | 13 | 12 |
| 10,000 of 2 KB | Scan | 11 | 45 | 37 | 39 | 23 | 44 | 45 |

**The aim of twice raw CBOR is still missed.** On large views, Python takes 1.4 to 4.1 times as long, `--json` 1.6 to 5.1 times, and a table 2.8 to 6.1 times. Raw CBOR itself varies up to twofold from run to run, so these ratios are rough.

A command that prints JSON can hardly reach the aim. Merely to open a connection and read the JSON into a buffer took 1.9 to 3.6 ms for 31 values of 64 KiB, and 1.3 to 2.4 for 600 of 2 KB, which is about all that the aim allows.
Python would need a compiled decoder and a lighter HTTP library: a scan of four small slots already takes half of the time that raw CBOR needs for 600 large ones, or more.

| Tried | Result |
|---|---|
| Python makes each `Slot` as its bytes arrive (`4dae1c13`, taken out by `fe19983a`) | Update-then-scan of 10,000 small slots took a quarter less processor time on a busy machine. On the idle one it took 11.4 ms in one run, against 10.1 to 14.2 in three |
| `scan --json` prints nothing at all | 4.2 ms for 31 values of 64 KiB in one run, against 5.1. We had guessed that the pipe was the cost |
| It writes on the connection's own thread | 4.1 and 5.0 ms for those in two runs, and 30 against 35 for 10,000 slots of 2 KB. But a slow reader would then use up the call's time |
| It leaves the pipe at 64 KiB | 46 and 54 ms for 10,000 slots of 2 KB, against 35 |
| It keeps its floor in memory | No gain that three runs could show |

## A fourth pass: every feature, at real nodes

Bids, proofs and the archive had never been timed through the interfaces, and a server with no protocol cannot serve them. `scripts/bench/features` starts a fleet with an archive, and has the four interfaces take turns at each call.
**For the third time, the worst gaps were at sizes that nobody had tried.**

The figures are the ranges of three runs' medians in ms, old and new in turn on an idle 32-core EPYC, built with thin LTO. The three fleets have four voters each:

| Fleet | Flags |
|---|---|
| 4 sites | `--seconds 3` |
| 130 sites | `--sites 130 --bytes 9000 --pools 3 --periods 288 --seconds 15` |
| 40,000 idle slots | `--homes 40000 --periods 96 --seconds 3` |

| Change | Case | Before | After |
|---|---|---|---|
| A tally has rows only for the sites that count for something, and only the claims that sites list are read | A bid of 96 periods among 40,000 slots, from Rust | 484 to 571 | 23 to 24 |
| | What is free in those periods | 163 to 176 | 5.2 to 5.5 |
| | `verify` of that bid | 523 to 588 | 171 to 176 |
| Python's blocking `Archive` takes rows from its event loop 10 ms at a time, and not one by one | A ledger's rows among 130 sites | 7,500 to 7,980 | 842 to 897, with the wait below |
| A question that waits has the archive ask its node at once | A ledger in a quiet fleet | 747 to 754 | 4 to 15, in one run of a debug build on a busy machine |

**The tally** had a row for each site in each period. Among 60,000 slots, reading 4,096 periods held up all of a node's clients for over 5 s, and each scrape of `/metrics` for 0.46 s. By arithmetic, a bid of that length took 13 GB.
Its change by itself, in one run on a busy machine, took a bid of 96 periods there from 0.92 s to 0.24, the 4,096 periods to 0.77 s, and a scrape to 0.1. The release build ran before, and a debug build after.
A pool in which tens of thousands of sites all hold claims still costs their number times the periods. That was not timed.

**The ledger's wait** had only just come in when this found it. A fix had made the ledger wait until the archive has heard from its node since the question, and a quiet fleet is asked only every 750 ms. Before that fix it took 0.5 to 22 ms.
Our first remedy woke the archive only for questions about a time, and the benchmark showed that it changed nothing for the ledger.

These are the medians, for curl, the commands, Rust and Python. The first two include the start of a process, which is most of their time. The fleets are quiet, so both clients already hold the values that they scan.

| Call | 4 sites | 130 sites | 40,000 idle slots |
|---|---|---|---|
| Update | 19, 17, 12, 14 | 22, 22, 15, 21 | 18, 19, 12, 12 |
| Scan | 12, 7.2, 1.0, 1.9 | 14, 11, 1.3, 2.2 | 14, 32, 5.7, 43 |
| Every other site's slot | 12, 7.8, 0.9, 1.8 | 12, 11, 1.7, 2.2 | 12, 9.1, 1.1, 2.1 |
| Scan with a proof | 12, 7.5, 1.0, 1.9 | 15, 14, 1.9, 3.6 | 15, 36, 4.6, 44 |
| A watch's first view | 9.5, 6.1, 1.3, 2.4 | 14, 11, 2.6, 5.9 | 17, 30, 22, 47 |
| Total | 12, 7.2, 1.0, 1.8 | 10, 6.7, 1.3, 1.9 | 12, 8.4, 2.1, 2.9 |
| Reserve | 19, 19, 39, 40 | 29, 31, 19, 28 | 35, 41, 26, 29 |
| Bid | 19, 16, 11, 12 | 55, 57, 43, 45 | 38, 42, 23, 29 |
| List the bids | 12, 9.5, 1.7, 3.3 | 13, 9.1, 3.8, 6.3 | 10, 8.3, 1.3, 3.3 |
| Give back | 19, 16, 15, 13 | 24, 26, 14, 19 | 20, 19, 9.1, 11 |
| What is free in those periods | 9.7, 6.1, 1.0, 1.6 | 12, 8.7, 3.8, 4.5 | 15, 13, 5.3, 6.5 |
| A past view with its proof | 10, 6.2, 0.7, 1.4 | 24, 23, 20, 16 | 18, 22, 11, 42 |
| One slot's history | 12, 8.0, 1.6, 2.5 | 21, 17, 13, 13 | 42, 35, 31, 31 |
| A total's history | 14, 8.6, 2.1, 3.4 | 106, 104, 96, 98 | 128, 124, 123, 119 |
| `verify` a scan, a bid, a ledger | 16, 12, 25 | 18, 32, 112 | 147, 175, 207 |

| Gap that is left | Cause |
|---|---|
| A scan of 40,000 slots takes Python 7 times as long as Rust, and the command twice as long as curl | Python makes an object for each slot. The command's was not profiled |
| In the smallest fleet, both clients' reservations take twice as long as curl's | Not traced. Each follows another interface's reservation at once, so it may wait for the round that marks that one as granted |
| `verify` takes 0.15 s among 40,000 slots, whatever it checks | It reads the whole roster |

## A fifth pass: after the bug fixes

The fixes since 0.5.0 had never been timed through the interfaces. Both scripts ran at new sizes, with 0.5.0 and this pass's code in turn on an idle 32-core EPYC, without link-time optimisation.
The figures are the ranges of three runs' medians in ms. The archive's benchmark ran beside the smallest fleet and beside `scripts/bench/interfaces`.

| Fleet | Flags, besides `--count 7` |
|---|---|
| 7 sites | `--sites 7 --bytes 700 --periods 12 --seconds 2` |
| 90 sites | `--sites 90 --bytes 3000 --pools 2 --periods 200 --seconds 6` |
| 33,000 idle slots | `--homes 33000 --periods 48 --seconds 2` |

### What the fixes had cost

| Call | 0.5.0 | Now | Cause |
|---|---|---|---|
| A bid from Rust, among 7 sites | 9.8 to 12 | 19 to 23 | A grant is [saved as granted](marking-first.md#cost) before its answer, which takes one more round. That stays |
| Among 90 | 21 to 23 | 32 to 33 | The same |
| Among 33,000 slots | 19 to 21 | 30 to 32 | The same |
| A reservation from Rust among those | 19 to 22 | 30 to 38 | The same |
| Among 7 sites | 35 to 40 | 20 to 23 | Probably it had waited for the last one's mark |
| A ledger's rows among 90 sites, from Rust | 35 to 39 | 53 to 58 | Not traced |

Updates, scans, watches and totals were no slower, within the spread of the runs. So sharing scans and taking turns cost a lone caller nothing that we could see.

### What was changed

| Change | Case | 0.5.0 | Now |
|---|---|---|---|
| Python keeps its last view of 1,000 slots or more, asks only for changes, and merges them by position | A scan of 33,000 idle slots | 22 to 28 | 7.5 to 11 |
| | Of 16,000 slots of 90 bytes, of which one in 50 changes | 29 to 40 | 15 |
| | A watch of those, which gains only by the merging and by a cheaper saving of seqs | 18 to 23 | 9.9 to 12 |
| The Rust client reads JSON without serde's `flatten`, and checks a relayed scan as it arrives | `scan --json` of 33,000 idle slots | 27 to 28 | 16 to 18 |
| | Of 600 slots of 2 KB | 8.7 to 10 | 6.4 to 6.7 |
| | Of 57 slots of 30 KB | 10 to 13 | 6.9 to 7.6 |
| An archive unpacks, hashes and parses a view on up to 8 cores | Totals of 3,600 views of 600 slots | 20,900 to 21,600 | 8,900 to 9,500 |
| | One such view with its proof | 26 to 28 | 16 |
| A roster's keys are decoded with SIMD, and a vacant seat is told without comparing strings | `verify` of a scan of 33,000 slots | 100 to 114 | 81 to 110 |
| A slot's history hashes only that slot, and not its page of 16 | Among 90 sites, from Rust | 4.4 to 5.5 | 3.2 to 5.0 |
| | In 3,600 views, none of them in the page cache | 1,140 to 1,270 | 1,150 to 1,190 |

Only its own row's changes can touch a case, except that `verify` reads JSON too. Its gain is within the spread here. In an earlier set of three runs it went from 135 to 144 to 79 to 107, and on a busy machine from 134 to 167 ms of processor time to 94 to 102.

That earlier set had `flatten` removed, but still held a relayed answer whole. `scan --json` of 600 slots then went from 11 to 14 ms to 9.6 to 10, and that of 57 large ones gained nothing. So the check on arrival gave most of those two gains.
Since the commands began to guard seqs, they had kept the whole answer and decoded every value, which undid the first pass. A scan of 33,000 small values now has 1,800 page faults, where it had 4,800.

**The archive's threads** are a pool of their own, which all questions share, and which small views skip. The recorder uses neither it nor its queue. Eight threads give only 2.3 times the speed, since each view has three parallel steps with serial work between them.
At first each thread read its own pages, and the totals took 13.7 to 14.7 s against 24.9 to 25.4. One read for a whole record, which the system can read ahead of, took that ratio from 0.57 to 0.43.

**A wrong guess.** We took hashing for most of a slot's history, at 16 values for one. From a cold disk it is an eighth of the processor time, and the export waits for two reads in turn for each view. Reading ahead by the index was not tried.

**Empty strings are slow to compare.** A seventh of `verify` was `Member::is_vacant`, in `memcmp` on the two empty strings of each guest's seat. Probably a masked load from their dangling pointers takes the processor's slow path.

| Gap that is left | Cause |
|---|---|
| Python's scan of 600 slots of 2 KB takes 4.6 to 5.7 ms, as in 0.5.0, where Rust's takes 1.4 to 1.9 | cbor2 makes an object for each value and digest. Each scan also starts two threads and waits for them, to save its round and then its seqs |
| Python's scan of 16,000 changing slots takes four times as long as Rust's | It still passes over all slots five times, to merge them, weigh them and guard their seqs |
| `verify` takes 0.1 s among 33,000 slots | It must check the whole roster, of which a quarter is TOML's parser |
| A total's history takes 0.2 s among 33,000 idle slots | It passes over every slot of each view |
