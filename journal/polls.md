# Scanning without the lead

> This entry was written for release 0.1.0. Polls and tags stand. [Hubs](hubs.md) have replaced the portals and heads, and [a poll now stands in for a certificate](poll-for-certificate.md).

**The problem.** A scan through the lead takes eight hops, four of them between regions. Every such ballot costs each voter a signature and
each scanner a pairing. At 100 nodes the lead used 0.6 core and sent 80 Mbit/s, and scans stopped whenever it died.

**Options.**

| Option | Verdict |
|---|---|
| Heads exchange nonces, and voters sign with BLS | Each row would sign a different message, so a scanner needs a pairing a row. Not built |
| Each scanner asks all 24 heads | 50 messages a scan, 10 an operation. Not built |
| Each head gathers its own row's nonces | A row has about one scan in 10 ms, so there is little to gather. Not built |
| Every node relays through the grid, with no heads | About 2,500 messages a second at each node. Not built |
| A portal for some 150 nodes, heads for rows, and a tag under each pair's key | Built in `327c072` |

**Measured** at 100 nodes on one machine, full rates, three alternating runs a side:

| | Scan p50, ms | Scan p99, ms | Busiest CPU, cores | Busiest link, Mbit/s |
|---|---|---|---|---|
| Through the lead (`626b3a0`) | 36, 37, 36 | 61, 62, 61 | 0.60, 0.58, 0.57 | 110, 79, 76 |
| Polls (`327c072`) | 19, 20, 19 | 38, 42, 38 | 0.34, 0.33, 0.34 | 44, 46, 43 |

**Sums or single tags.** Single tags would send each portal about 29 Mbit/s at 600 nodes. A sum is one tag, but one liar spoils it and cannot be
traced. So sums are the default, and a scanner that meets a bad one asks for single tags for a minute. Tags are 64 bits: a head takes in 25 of
them for each scan in the fleet, and 32 bits could be guessed at 3,000 scans a second.

**What a poll cannot avoid.** Once most voters have voted for a new view, a scan must wait for its certificate. That sets the p99. A voter
states a vote only once it is synced, which takes the sync out of that wait. We looked for a rule that lets the scan return the older view.
Each one moved the same wait to the moment at which the certificate spreads.

**A wrong guess.** We made the lead's path the fallback for any late poll. A poll is usually late because a ballot is open, and the fallback
then slows that ballot (`overload.md`).
