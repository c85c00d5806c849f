# Staying up when short of processor

> This entry was written for release 0.1.0. It has been replaced by [lateness](lateness.md).

**The problem.** With every fault test passing in the simulator, 600 real nodes on one 32-core machine certified 8 views in 17 s, and 96% of
updates timed out. The simulator charges nothing for computing, so it could not show this. Counting messages by kind on the real nodes did.

**The cause** was that every way around a fault costs more than the path that it replaces. When all nodes are slow, all take those ways at
once, and stay slow for that reason. We found three such loops:

| Loop | How it showed |
|---|---|
| A late node pleads with every voter, which opens n TLS connections | 508 connections a node; handshakes at the top of the profile |
| A late node asks to be called directly, and the lead then calls everyone | the lead sent 191 Mbit/s at 250 nodes, against a median of 9 |
| A scan that waits for an open ballot takes its poll for lost, and turns to the lead. That costs every voter a signature, and slows the ballot | 42 shares a second from each of 300 nodes, where the waves needed 10 |

**Attempts**, at the full rates, one short run each, on an otherwise idle machine:

| Change | 300 nodes: scan / acknowledgment p99, ms | 600 nodes |
|---|---|---|
| Timeouts follow pings only | not run | (on a shared machine) 96% of updates fail |
| Add how late the node's own timers fire; call directly only for outcomes (`ce95585`) | 287 / 997 | 99% fail; 59% with three grid levels |
| Pleas thin out with n²; polls are excused while a ballot is open (`3e13c0a`) | 226 / 648 | 95% fail; 5% with three levels |
| Open connections, derive keys and build tables at the start; three levels by default (`6284299`, `a3080ba`) | not run | none fail, at 1,197 / 2,260 ms, except in a machine's first run |

**Wrong guesses.**

- That pings would show the overload. A node that wakes to answer a ping is scheduled at once, so pings read 30 to 200 ms while a round
  took 2 s. How late a node's own timers fire is the better sign, and no liar can stretch it.
- That the first run's failures were the protocol's. In a fresh virtual machine the kernel took 41 to 56% of all time, against 18 to 24% in
  a later run of the same build. We take that for the first touch of some 30 GB of memory, but did not prove it. Turning off huge pages in
  the allocator cut a node's memory from 55 to 44 MiB and did not save the run. Delaying the allocator's purges changed nothing at 100 nodes.
- That a busy node can safely put its pleas off. On a starved machine, a node that a lying lead censored then waited up to 20 s, and two fault tests
  failed. It now pleads as usual once three rounds have passed it by (`47dfe58`).

**What remains.** At 600 nodes the machine is full at about one wave a second. Its time goes to the kernel (18%), pairings (15%), the HTTP
threads (14%), hashing (7%) and the load generator (about 12%). No one of these is enough to reach 250 ms. See `processor.md`,
and `fleet.md` for the loops that only separate machines showed.
