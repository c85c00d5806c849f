# A site whose line passes only UDP finishes nothing

**Found by** a model tester, from reading. It is **open**, and the manual says that every site needs TCP.

**How it showed.** Of seven real nodes, one had all its TCP dropped. All 40 of its calls failed, and none at the others.

**Cause.** Values travel only by TCP, on every hop, so no relay helps.

**A failed attempt.** The commit "Try sending bulk by UDP where TCP does not connect" sent such a peer each message as up to 255 datagrams. Every site made an update and a scan a second. These are the site's calls that failed, of 40, in one run each.

| Values | Its line | By UDP | With TCP allowed |
|---|---|---|---|
| 2 KB or 60 KB | No limit | 0 | |
| 2 KB | 5 Mbit/s | 0 | |
| 60 KB | 5 Mbit/s | 40 | 0 |
| 16 KB | 1.5 Mbit/s | 40 | 0 |
| 2 KB | 100 kbit/s | 34 | 0 |

So it serves only where the line's queue takes every burst. One lost datagram loses its whole message, and nothing slows the senders down. TCP also fails to connect on a line that is merely full, which would then get those bursts too.
It was taken out. A cure needs a second reliable transport, with congestion control, and a new wire version, since 0.4.0 refuses bulk in datagrams.

**Test.** `line_passes_only_udp`, which is expected to fail.
