# Two processes with one key

> This entry was written for release 0.1.0. Peers still hand each greeting back. [No wall clock decides](bugs/copy-stops-original.md) alone which process stops, and a new process now waits before it signs. The lead is [gone](no-lead.md).

**The problem.** R2 stops a node that sees a value which its key signed and it did not. But a peer writes to one connection a
member, so in a test with two live processes one heard nothing, never signed, and neither stopped. A copy that only scans was never
found either, though it could take the original's replies.

| Option | Why not |
|---|---|
| A peer that sees both tells one to stop | One liar could stop any node. Waiting for f+1 peers needs that many to see both |
| Peers answer on the connection last heard from | Both then hear in turns, but they are found only if one writes |
| A node dials its own address in the roster | The least code, but blind behind a router that does not loop back, and to a clone that has the same address in another network |
| Peers hand each greeting back (chosen) | |

Only the last was built. A greeting carries a card with a keyed hash, which only the member's key can make, so a peer can withhold
evidence but not forge it. One correct peer that both reach is enough. A peer closes a process's connections when another greets it for
that member, which makes the first dial again and get the other's card. After an ordinary restart those connections are dead anyway.
The cost is 160 bytes a greeting.

The younger stops, so that a stray copy does not take a site down. Clocks decide which that is, and nothing else.

**Measured** with 16 nodes under the full load, starting a copy of the lead or of another node 12 times. A copy with no client stopped
after 149 to 433 ms, and no operation failed at a node that was up. A copy whose client wrote at once stopped in 10 trials. In 3, one of them
among the 10, its value was certified first and R2 stopped the original. Both histories passed the check.

A clone of a running machine's memory has the same card, and is still left to R2.
