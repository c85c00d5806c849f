# Sending a view to a client

## The problem

At 600 slots of 2 KB a scan is 1.2 MB, each node serves five a second, and the scan's wait ends only when the client has
every value. With 600 nodes and their load on one machine that is 3,000 scans a second, so each 100 µs of CPU a scan costs
0.3 of a core.

## Options

`cargo bench -p stillframe-api` at commit 20a148b, which holds every option behind an environment variable. It serves 48
different views in turn, so none is in the cache. Each figure is the median of three alternating runs of 1,000 CBOR scans,
in microseconds, on a shared 32-core EPYC machine at a load average of about 5.

| The node sends | Protocol | Median wait | Node's CPU | Client's CPU |
|---|---|---|---|---|
| **64 KiB chunks, encoded as the socket takes them** | **HTTP/2** | **637** | **575** | **339** |
| The same | HTTP/1.1 | 648 | 549 | 301 |
| 256 KiB chunks | HTTP/2 | 706 | 579 | 374 |
| The same | HTTP/1.1 | 594 | 481 | 259 |
| One buffer with the whole view | HTTP/2 | 715 | 533 | 374 |
| The same | HTTP/1.1 | 1,017 | 885 | 341 |
| The values themselves, vectored, with no copy | HTTP/2 | 5,569 | 5,535 | 3,371 |
| The same | HTTP/1.1 | 1,110 | 1,057 | 514 |
| 64 KiB chunks, with 256 KiB of send buffer instead of 32 | HTTP/2 | 660 | 519 | 356 |
| 64 KiB chunks, with no cap on the kernel's unsent bytes | HTTP/2 | 635 | 536 | 378 |

The HTTP/1.1 rows use the least client possible, which reads from the socket straight into the answer's buffer.

## What was learnt

- Not copying was expected to win, and lost by 1.7 to 9 times. A view is 1,200 small pieces, and the HTTP library's
  cost for each piece is more than that of copying 2 KB.
- Encoding a view once and sharing it was not built [at first](#encoding-ahead). Its first use costs what the whole-buffer rows show, and a node with
  one dispatcher seldom sends a view twice. It would also keep a whole encoded view for each reader that is stuck.
- HTTP/2 was expected to cost much more than HTTP/1.1, and costs about 7% more CPU. The Rust client uses it alone, because
  one connection then carries any number of calls and keeps updates in order.
- Decoding all of a JSON answer's values into one buffer (4c5341f) was no cheaper than a buffer for each: 1,672 µs of the
  client's CPU against 1,593, at a load average of 60. A profile showed page faults taking the place of the allocator.
- `scan --json` first decoded CBOR and encoded JSON. Passing the node's own JSON through took it from 10.6 to 8.1 ms, where
  `update` took 5.0 and 5.2 ms in the same runs.

The chosen row costs 5% more CPU than the best over HTTP/2 and 24% more than the best of all, and holds the least for a
client that stops reading.

## Encoding ahead

On the fleet, handing over a view took 7 ms at the median and 14 at p99. A scan waits some 50 ms for its quorum, and mostly
returns the view that the node held when it began, so the encoding can be done in that wait.

| When to encode | Verdict |
|---|---|
| Every new view, if clients have lately asked for the format | Not built. Views come faster than five a second, so most would be encoded for nobody, and "lately" needs a timer |
| **The newest view, while a scan waits** | Chosen. It needs no timer, and costs an extra encoding only when a view arrives during the wait |

A scan whose view was not prepared, that has `since`, or that is under 64 KiB or over 4 MiB, is encoded as the socket takes it.
An encoded view is charged to the ledger once, like the view itself, however many read it.

The benchmark now idles for 2 ms in each scan and times it from the driver's answer, so these figures are not comparable with
those above. Each is the median of seven runs of 300 or 500 scans of 600 slots, in microseconds, with the options side by side.

| Wait, and the node's CPU | CBOR, HTTP/2 | CBOR, HTTP/1.1 | JSON, HTTP/2 | JSON, HTTP/1.1 |
|---|---|---|---|---|
| As the socket takes it (5caf85b) | 855, 916 | 682, 787 | 2,243, 1,142 | 860, 936 |
| Ahead, in slices of 262,144 bytes | 735, 1,033 | 564, 988 | 2,008, 1,396 | 841, 1,373 |
| **Ahead, in slices of 260,000** | **676, 927** | **505, 911** | **2,063, 1,223** | **633, 1,030** |
| Ahead, in slices of 130,000 | 708, 1,013 | 537, 968 | 1,922, 1,162 | 622, 1,024 |

- The gain is 0.2 ms, for up to 16% more of the node's CPU. The rest is the kernel's two copies and the client's decoding.
- Nothing here comes near 7 ms, even with client and node on one core (1.2 ms before, 1.0 after). So the fleet's figure is
  probably time spent waiting for a processor, which this cannot remove. That has not been measured.
- A round 256 KiB was slower than a little less. Our guess is that it spills 212 bytes into a fifth loopback packet.
- One write for the whole view, and 2 MiB in place of 32 KiB for the library's and the kernel's unsent bytes, changed the
  median by no more than the noise. They would let a stuck reader hold that much, so they were left out.

## Changed slots only

A client can say what it holds in three ways.

| The client sends | Verdict |
|---|---|
| Its view's round | Wrong. One round can have several views, and an entry can be certified rounds after its seq |
| All its seqs | Sound and stateless, but the request grows with the cluster, and must fit in a URL or turn the scan into a POST |
| **Its view's hash** | Sound, and 64 characters. The node keeps the seqs of 64 views, 300 KB at 600 slots, and sends everything if it has forgotten |

With one slot in ten changed, a scan of 600 took 216 µs instead of 678. With every slot changed it took 747, so it gains
nothing when every site writes faster than its dispatcher scans.
