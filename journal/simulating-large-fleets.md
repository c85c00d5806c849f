# Simulating work, and 10,000 members

## Charging for work

**The problem.** With computing free, the simulator missed what sank the real fleet ([connection-storms](connection-storms.md)).

| Option | Verdict |
|---|---|
| Time each turn on the host | Runs would not repeat, and the stand-in signatures cost nothing |
| A price for each kind of message | Misses the costs that matter, such as a search for bad shares |
| The stand-in cryptography counts what it is asked, and the simulator prices that | Built in `493ffa3` |

**A wrong guess** was that a factor of 2.5 would give the fleet's 98 / 400 ms for scan / acknowledgment p99, as the throwaway model had. It gave 59 / 310, and 74 / 320 with
no spare thread, although it charged 0.20 core where the fleet's median node used 0.11. We did not find the difference. The fleet's nodes share two cores among four or five,
which the simulator leaves out. So `--work` is for comparing designs and finding storms, and does not predict the fleet's waits.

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
