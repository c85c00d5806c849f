# Simulating work, the fleet, and 10,000 members

> This entry was written for release 0.1.0. The simulator still charges for work in this way. The portals and heads are [gone](hubs.md), and the sizes of a node's tables are those of the old core.

## Charging for work

**The problem.** With computing free, the simulator missed what sank the real fleet ([connection-storms](connection-storms.md)).

| Option | Verdict |
|---|---|
| Time each turn on the host | Runs would not repeat, and the stand-in signatures cost nothing |
| A price for each kind of message | Misses the costs that matter, such as a search for bad shares |
| The stand-in cryptography counts what it is asked, and the simulator prices that | Built in `493ffa3` |

**A wrong guess** was that a factor of 2.5 would give the fleet's 98 / 400 ms for scan / acknowledgment p99, as the throwaway model had. It gave 59 / 310, and 74 / 320 with
no spare thread, although it charged 0.20 core where the fleet's median node used 0.11. The fleet's nodes share two cores among four or five,
which that model left out.

## Predicting the fleet

**The problem.** The simulator gave a scan p99 near 50 ms where the fleet had 125 to 156, so it could not choose between designs for a faster scan.

| Option | Verdict |
|---|---|
| A larger factor | The wrong guess above |
| A random delay on each hop, fitted to the fleet | It would not shrink when a design does less work, or moves work to another thread. Not built |
| Threads that wait for a machine's cores | Built, in `crates/sim/src/host` |

**Unit costs** are in `host/costs.rs`.

| Cost | Source |
|---|---|
| Pairings, signatures, hashing and coding | Timed alone in [processor](processor.md) |
| A message, and a thread's waking | The profile in [runtime](runtime.md): 30 µs at each end, half of it waking. The cost of a byte is reckoned from the same profile |
| HTTP, and the client | [sending-a-view](sending-a-view.md) and [load-generator-cost](load-generator-cost.md) |
| The tunnel | Reckoned: it takes about a third of a machine's busy time, and about a core for a few hundred Mbit/s of 1,500-byte packets |
| Two busy cores are each 1.5 times as slow | A guess. With all cores busy a wave took twice what the table predicts |
| A turn, a write, the 3 ms slice, a round trip of bulk in a link's queue | Guesses, never changed |

**What was fitted,** to the rows for no fault, no updates and 32-byte values: the machines' speed and its spread, the pauses, and once the three costs of a byte.

| Attempt: scan p50 / p99, and acknowledgment p50 | No fault | 32-byte values | No updates |
|---|---|---|---|
| The real fleet | 68-79 / 125-156, 332-374 | 67 / 116, 294 | 42 / 60 |
| Shared cores, and one pause a second | 64 / 111, 360 | | 41 / 55 |
| Four pauses a second | 60 / 100, 322, on faster machines | 50 / 84, 276 | 44 / 72 |
| Pauses come mostly while both cores work | 74 / 152, 432 | 55 / 99, 333 | 42 / 77 |
| Bytes cost about half as much, on slower machines with fewer pauses. Kept | 71 / 117, 361 | 55 / 92, 316 | 42 / 60 |

Pauses at random were a wrong guess: they spoil the idle fleet before they explain the busy one. A real driver waits 220 ms a second for a core, which is more than its three
neighbours' waves can account for. We take the rest for time that the virtual machine itself waits, when all of them compute at the same moment. That is an inference, not a measurement.

With 2 s of warm-up, one 32-byte run had a scan p99 of 202, all from its first second. The preset now warms up for 5 s, as the real runs did.

The preset was then fixed, and the other rows in [docs/dev/testing.md](../docs/dev/testing.md#the-fleets) were run against it. Its first use was [the stall among 19 liars](stall-among-19-liars.md).

## 10,000 members in one process

**The problem.** 4,000 members did not fit in 40 GB. At 10,000, 85 GB leaves 850 bytes for each pair of node and slot. By the sizes of the types, a node held about 3,300:

| Bytes a slot | Before | Now, on a real node | Now, under `measure` |
|---|---|---|---|
| The 32 recent batches | 1,536 | 1,536 | shared |
| Vouched versions (R4) | 672 | 136 | 136 |
| The pool | 648 | about 400 | about 110 |
| The views and values of the snapshot and the locks | 216 | 216 | shared |
| Peers, the sealer's slots, keys, the store's slots and the grid | 230 | 230 | 210 |

| Option | Verdict |
|---|---|
| Remember fewer versions, or shorter digests | Changes R4. No |
| Keep fewer batches | A ballot's seals must all be resolved at once, so a smaller cache is easier to stall. Not built |
| Keep only seqs, and find digests in the vouched batches | Built. A test compares it with R4 as written. A slot that is seldom written still has its digests copied |
| Share batches, views and the grid among the nodes | Built. With the row above, a 600-member report was the same to the last digit, and 2,000 members took 4.1 GB |
| Hold room for two entries a slot in the pool, not four | Still too much: 4.1 GB with it, however the room was reserved. Dropped |
| mimalloc | A fifth faster, but 4.6 GB. Dropped |
| Share the pool's entries too | Built: 3.0 GB. A real node pays one more allocation an entry |

Sharing is off in seeds, where one node's good copy could hide another's bad one. 10,000 members take 66 GB and 2.2 hours of processor.
A real node of 2,000 saves under 2 MB by all this, so these tables are not where its 251 MiB goes.

heaptrack found the large tables at 1,000 members. At 2,000 its own interpreter grew to 122 GB and was killed: run it under `ulimit -v`.

## What 10,000 showed

- **Idle nodes were slow.** Each notice rewrote a record for every peer, and each quorum counted the voters a byte at a time. That was 40% of the work, and both are mended.
- **Portals overran their links.** A portal sends each scanner all the nonces of its question. With blocks of 900 members one sent 860 Mbit/s into a link of 500, and scanners
  polled twice as they timed out. Scan / acknowledgment p99 was 448 / 864 ms. With blocks of at most 400 (`8279a02`) a portal sends 58, and the waits are 121 / 461.
  Portals were also parted from heads between those two runs, so the gain in the waits is not the cap's alone. A Merkle path for each scanner would save more, and changes a message.
- **Heads are next.** Every voter sends its head 8 bytes for every scan in the fleet, which came to 290 Mbit/s a head. Adding tags up in two steps would cut that, at one more hop. Not built.
