# What real machines showed

Until this point the fleet had only been simulated, with no computing time: scan p99 55 ms, acknowledgment 298. These runs used two-core virtual
machines in four regions, whose traffic passes through tunnels that take about a third of the busy time. Each figure is one run of 9 to 20 s at the
full rates, in ms. The release's figures are in [figures-of-0.1](figures-of-0.1.md#the-fleet).

## Scans: the detours were the tail

500 nodes on 125 machines gave a scan p99 of 78 at once. 600 on the same machines gave 233, and up to 800 for seconds on end. Counting messages by
kind showed that no one step was slow. A late moment set off detours, and the detours kept the machines late.

| Step | Machines | Scan p99 | What it stopped |
|---|---|---|---|
| As simulated | 125 | 233 to 448 | |
| Polls gathered for 20 ms, not 10 | 125 | 112, 192, 398 | A portal handled 12,000 messages a second |
| Pleas and R10 wait 2 ms a voter; fewer ballots for scans (`00b0a56`) | 145 | 118 | Four slow scanners each asked all 600 voters, at a second of handshakes and 6,000 messages a second. A few more cost every voter 20 signatures a second |
| The same with a gap of 14 ms / with no spare thread / with CUBIC for BBR | 145 | 202 / 142 / 121 | |
| Portals ask in step (`936f070`); a late poll goes to another block's portal first (`c30bec2`). Gap of 14 ms | 145 | 108 | One stall opened some 100 portals, each of which asked every row |
| The same with 199 dead, before and after | 145 | 250, 103 | |

The last step also dropped our own sampling of metrics from inside the run, so part of its gain is not the product's. That sampling, four `curl`s a
machine, had been the stall that began most episodes.

**A scan's 58 ms** at the median: 10 waiting at the portal, 22 between regions, and the rest in six hops, a head's wait for its row, and handing over
1.2 MB. The slowest 1% also wait the whole gap and an open ballot. We see no way to 60 ms at p99 with batching relays on these machines.

## Updates: a wave takes 181 ms

An update waits for the next wave and then for that wave, so its p99 is two waves. The goal of 300 needs a wave of 145 ms or less.

| Phase, at the lead | Median | Floor |
|---|---|---|
| Spread, until the cut | 76 | The first bundles from other regions come at 29. The rest is waiting for the slowest owners and relays |
| Claims | 31 | 22 |
| Vouchers | 41 | 22, a pairing, the coding and a sync |
| Votes | 33 | 22, a pairing and a sync |

| Attempt | Acknowledgment p99, against its control |
|---|---|
| Two grid levels, for fewer stragglers | 629 against 675, with 24 messages an operation against 19 |
| CUBIC, in case BBR paced the bundles | 422 against 442. The wave took 182 ms either way |
| No spare thread, in case chores were starved | 452 against 442 |
| A longer poll gap, to free the heads' machines | 452 against 675. Kept |
| Wait longer for a wave's last eighth of owners | 424 against 493. Kept (`03af306`) |
| The same, and wait for members that certificates keep lacking | 393 against 493, and scans 92 against 161. Kept (`03af306`) |

The last two undo rules that had been tuned in the simulator against liars and slow links. There, an owner that is late is always one or the other. On real
machines it is merely busy, and the 1% that missed each wave were the p99.

Not built, for want of time: calling for claims on entries' digests while their values still travel would hide those 31 ms, but the lead would batch
values that it does not hold. Signing the next wave before the last is certified (`waves-in-flight.md`) would bring the wait for a wave down to the link's
155 ms. We estimate 315 ms with both.

## A healed split began a storm

After a minute's even split, service took 17 s to return in full, and 1,562 operations failed more than 5 s after the healing. The first certificate
showed every node that the fleet was being served while its own needs were a minute old. So all turned to every voter at once: 191 pleas a second a node, and
722 connections each. Nodes now wait, for a random time, after a certificate ends a long silence (`5f52150`). The next run took 3.3 s, with 370 connections.

## 1,000 and 2,000 nodes did not fit

Only 145 machines could be had, so each ran 7 or 14 nodes. A node's work for a wave grows with the fleet, so a machine's grows with its square. At `5f52150`, scan
p99 was 1,511 at 1,000 nodes, and 2,467 at 2,000 with light load. Opening the leads' connections in advance (`connection-storms.md`) and the longer wait for
owners took 1,000 nodes to 304. A wave budget of 2.5 MB/s in place of 8 cut the machines' load from 58% to 40% and the median scan from 113 to 82, but p99 rose
to 371: the bursts are as large, only rarer. 2,000 nodes still miss deadlines, on machines that are 78% busy.

## Links and processor

With telemetry the busiest node sends 21 Mbit/s, against a goal of 10. The median is 7.4, and a portal adds polls and calls to that. Doubling the poll gap halved a
portal's messages, but its bytes follow the number of scans: the simulator gave 23 before, and two real runs 25 and 21 after. With random values, spreading displaced
subscribers evenly (`f0eef7b`) took the busiest relay from 120 to 150 down to 72 to 79, though those runs also had more machines. Reaching 10 would need the roles to
rotate, at 150 handshakes a turn for a portal.

The median node uses 0.11 core against 0.1. The spare thread adds about 0.005, and a longer poll gap saved nothing, since waves sped up to use the room.

## A false alarm

One history failed: a scan missed an update that had been acknowledged 51 ms earlier, by two machines' clocks. The check allowed 50. We did not widen
it. We measured the clocks, and the scanner's was 104 ms ahead. With all clocks set by one machine's, every later run was checked with 10 ms.

Another run served nothing. Our script had reset all disks while some nodes of the last run still lived under the same keys. Their certificates showed the
new nodes votes that the disks did not remember, so they rightly refused to serve (R12).

A third alarm came from 30 minutes among liars on 25 machines: 2,631 scans seemed to miss an update or an earlier scan, from minute 13 on. The clocks had been set
only at the start. Measured straight afterwards they were up to 82 ms apart, and the scanners that the checker listed were on the two fastest. The history passes with that bound, and
fails with 50 ms. It passes with 10 ms on the 13 machines whose clocks stayed together, and with 2 ms on those two. A long run needs its clocks kept, not set.

## Other machines, other figures

On a later day's 150 machines the same release had a scan p99 of 188 to 345, where it had had 95 to 104, and its median went from 52 to 70 or more. We lost time looking for
a regression before we ran it again. Since then every fleet figure has taken turns with the release.

With 230 machines, 1,000 nodes came down to 162, so most of the 304 above was the machines. 2,000 nodes, at 3.2 a core, had 664. A later build on 250 machines had 123 and 1,120. We did not run the two builds on one set at 2,000, so the second may be a regression.

## Slow links: why 750 ms is out of reach

A wave needs at least 11 hops between its first owner and the certificate, and at 40 ms each that is 440. The slowest updates wait for two waves. What was tried for the spreading is in
[values-among-liars](values-among-liars.md#every-site-on-a-cellular-link).

A slow region took the others' acknowledgment p99 from 436 to 1,497. [slow-region](slow-region.md) has the cause, which was not the one that we guessed.
