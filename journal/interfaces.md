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

## What is left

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
