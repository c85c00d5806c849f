# Polls and waves on uneven machines

**The problem.** [The last runs](mixed-fleet-waves-and-polls.md) left the fibre sites at 0.81 / 0.76 of 0.4.1's p99s, where the aim is 0.6 / 0.7. No region had hung, and no even fleet had run.

**The questions for the fleet.** A real poll takes twice what the network needs, and a real wave nine times. The simulator's pauses are a guess, and it has no TCP. Which part of a real poll makes the slowest
hundredth of the scans, and whom does a real cutter wait for? What do bundles gain as datagrams? Then: what does each cure gain, and what is left against 0.4.1?
That takes all 150 machines, since the packets of each follow from the number of sites.

Pairs are scan / acknowledgment, in ms. "Fibre" leaves out the tenth of the machines that lost most time to other tenants. Runs last 12 s after 8 of warm-up, and 10 s in the even fleet.
The commit "Trace polls and rounds, and try their rules behind switches" has the trace and every switch.

## What a trace showed

Five runs logged each poll, question, bundle and stage. The median machine lost 4 to 15% of its time.

- **One to three starved machines set the scans' p99, by their own spacing.** Their stalls average 10 to 25 ms, but they held each poll back for 260 to 450. [Spacing](backing-off.md) now waits for more evidence.
- **Most polls let a turn go by.** One late report, or one missed answer, made a scanner pass a hub over. With eight blocks the median poll then waited 36 ms for its last turn, where 12 are due.
- **A poll is as late as its latest hub.** A block reports after 39 ms at the median and 100 to 135 at p99, and no block is spare. The hub's own stall makes that, and not its members'.
- **An incumbent was an accident, and often a slow one.** Whoever follows a slow or absent member in the order keeps the turn. One on a full machine cut 160 to 290 ms into each of eleven rounds, where others took 150 to 190.
  Incumbents' rounds took 391 and 408 ms in two runs, and other cutters' 355 and 376.
- **Starved relays are no cause.** Their subscribers had all left them within the warm-up. We had meant to build that.
- **Collectors held each seal for 10 ms,** for slow owners whose shares come 60 ms later.
- **A bundle of five packets took 35 ms between regions, and a single packet 19.** As datagrams, it takes 20. These machines pace TCP with BBR, which is the likely cause.

## What each change gains

One run of 72 s changed its switches every 3 s by the wall clock, so each row has four turns on the same machines. Times are inside the nodes, at fibre sites. A poll's switch and a round's sometimes share a turn.

| | Scan p50 / p99 | Mean round | Other |
|---|---|---|---|
| The rules below, with bundles by TCP | 54 / 95 | 302 | 24.5 reports a poll |
| Without the slow voters' report for all | 53 / 104 | | 17.8 reports |
| Turns go by as before | 59 / 101 | | |
| Seals wait for slow owners as before | | 310 | A seal leaves 10 ms after its quorum, and not 3 |
| **Bundles as datagrams** | **47 / 83** | **270** | 0.2% of entries miss, against 0.8 to 2.5%. The machine takes a quarter fewer TCP packets |
| Lost: a hedge as soon as six blocks have reported | 55 / 96 | | In place of the slow voters' report: 55 / 111 |
| Lost: the cutter waits one linger less | | 300 | |
| Lost: slow owners' signatures are checked while the seal is awaited | | 304, 298 | The vote leaves 10 ms sooner, and the seal 5 to 10 later |

**A slow cutter resigns.** It compares its time from the wave's first entry to its cut with the mean of other cutters'. In that run, incumbents' rounds took 301 ms and others' 311, and one kept the turn for over 95 rounds.
The voters cannot judge this, since they would differ near any limit. Nor may a word give anyone the turn, or liars would take it. Our first measure began at the cutter's own start of the wave, which hid a cutter that is late for that too.

A second source in each row for the incumbent was built and not run, since datagrams had already ended the misses that it was for.

## Packets

| A fibre node takes in a second, at 3.3 rounds | By TCP | As datagrams | The least |
|---|---|---|---|
| Entries and bundles, by their sizes | About 480 | The same | About 430 |
| Their acknowledgments, reckoned from the machines' counters | About 200 | Those of slow sites | 0 |
| Questions and answers | 170 | 170 | 166 |
| Polls and reports | 165 | 160 | 80 |

So acknowledgments were the widest gap. Reports are next: a block sends three, where one would do. But the second and third are what shortens the slowest polls.

**Datagrams have no congestion control, and a lost bundle must be fetched.** So they are used only among 256 voters or more, between members that have not said that they are slow, and for up to 17 KB.
A path's first loss sends it back to TCP for 30 s. An overtaken datagram is no loss, since two threads share each session. They also stop while a quorum needs slow voters: see below.
**The trial had none of the rules on loss,** so the build that was kept has not run on 600 sites. Among 256 nodes on one overloaded machine, its history passed, and TCP carried a tenth of the bytes once values went as differences.
Connections that carry nothing close after 60 s, so a killed source may then be noticed only as a hung one is. No run was that long without TCP.

## In turn with 0.4.1

These machines were quiet: the median lost 0 to 4%, and the worst 11 to 85%. The new build is a draft. It had an early form of the feed for slow voters, and spaced polls only while rounds took over 750 ms, where a very starved node now does so too. All histories passed, apart from failed calls.

| Calm | Fibre: medians | Fibre | Fibre, pooled | Cellular | Failed at fibre and cellular sites: measured, warm-up |
|---|---|---|---|---|---|
| 0.4.1 | 57 / 459 | 130 / 850 | 142 / 863 | 1,809 / 2,241 | 0, 208 |
| | 60 / 452 | 127 / 667 | 376 / 881 | 3,018 / 3,787 | 144, 1,070 |
| | 59 / 430 | 115 / 610 | 121 / 616 | 1,581 / 2,005 | 0, 153 |
| New, by TCP | 54 / 416 | 97 / 627 | 974 / 1,777 | 1,029 / 2,341 | 554, 479 |
| | 55 / 403 | 98 / 606 | 102 / 627 | 171 / 873 | 0, 0 |
| | 55 / 425 | 98 / 709 | 111 / 778 | 270 / 964 | 0, 0 |
| **New, with datagrams.** Its nodes started after the load | 53 / 381 | 120 / 624 | 696 / 1,654 | 894 / 2,190 | 787, 2,643 |
| | 47 / 361 | 82 / 520 | 85 / 525 | 186 / 846 | 0, 0 |
| | 48 / 363 | 84 / 583 | 92 / 625 | 563 / 1,429 | 1, 0 |
| The medians' ratio | | **0.66 / 0.87** | 0.65 / 0.72 | **0.31 / 0.64** | |
| The aim | | 0.6 / 0.7 | | 0.6 / 0.6 | |
| Slow sites side by side: 0.4.1 | 59 / 482 | 121 / 719 | 1,291 / 2,055 | 1,996 / 2,255 | 904, 1,464 |
| New, with datagrams | 48 / 372 | 91 / 583 | 2,541 / 2,939 | 216 / 881 | 683, 814 |

**The fibre aims are missed,** although 84 / 583 is within the 95 / 600 that they stood for on busier machines. The cellular scans meet theirs, and the acknowledgments do by the median of all six new runs, 0.53, but not of those three.
One starved machine sets the cellular figures of both builds, so they swing widely. The runs with hundreds of failed calls had a machine or two whose nodes did not answer their own clients.

| A region hangs | Fibre, pooled: medians | Fibre, pooled | Cellular | Failed: fibre, thin |
|---|---|---|---|---|
| 0.4.1 | 193 / 800 | 380 / 1,060 | 811 / 1,358 | 0, 313 |
| | 195 / 803 | 401 / 1,073 | 841 / 1,322 | 0, 732 |
| | 204 / 840 | 458 / 1,102 | 895 / 1,624 | 0, 985 |
| **New, by TCP** | 100 / 496 | 151 / 864 | 361 / 1,063 | 50, 0 |
| | 99 / 481 | 130 / 697 | 365 / 1,037 | 0, 0 |
| | 100 / 506 | 156 / 958 | 377 / 1,101 | 0, 0 |
| New, with datagrams | 98 / 494 | 147 / 865 | 354 / 1,106 | 0, 32 |
| | 98 / 545 | 162 / 1,064 | 370 / 1,164 | 0, 0 |
| | 97 / 579 | 132 / 918 | 359 / 1,153 | 0, 0 |

By TCP that is **0.38 / 0.81**, where the aim is 0.45 / 0.7 and no failed call. A poll now takes just what the cellular links need.
Datagrams lost here. The cut overtook the cellular voters' bundles, so those waited 26 to 55 ms for values in place of 17, and the quorum needs them.

| The even fleet, pooled | 0.4.1 | New | New, with no incumbent |
|---|---|---|---|
| Calm | 59 / 389, 66 / 387, 81 / 473 | 59 / 406, 90 / 529, 64 / 480 | |
| That, without the tenth | 58 / 388, 55 / 381, 56 / 425 | 58 / 404, 57 / 445, 56 / 446 | |
| 199 mixed liars | 115 / 1,192, 250 / 1,336, 362 / 1,166 | 185 / 1,165, 212 / 1,391, 438 / 1,216 | 124 / 1,051, 173 / 1,194, 142 / 1,339 |
| That, without the tenth | 91 / 1,175, 116 / 1,255, 98 / 1,002 | 116 / 1,003, 98 / 1,170, 102 / 1,147 | 94 / 991, 93 / 1,116, 130 / 1,305 |

Without the tenth, the medians' ratios are 1.02 / **1.15** calm and 1.04 / 0.98 among liars, where 1.05 is allowed. Calm rounds are 3 to 8% longer in every pair, mostly before the cut, and a node uses 0.130 of a core for 0.122.
[We looked for the cause later.](#what-made-calm-rounds-longer) The draft had the trace's code and the liars' hooks compiled in. The two builds cast different liars. Calls failed in six of these runs, in both builds.

| 100 nodes on one 32-core machine, three runs of 8 s in turn, with thin LTO | 0.4.1 | c42bc696 |
|---|---|---|
| p99s | 14.9 / 140, 14.9 / 136, 14.0 / 138 | 16.4 / 147, 14.2 / 139, 14.5 / 137 |
| Cores a node | 0.186, 0.181, 0.185 | 0.197, 0.190, 0.190 |

The medians' ratios are 0.97 / 1.01, and the worst pair's 1.10 / 1.05. That build has no trace, so at least 3% more processor time is the product's own.

## What made calm rounds longer

**It is work, and no rule.** The simulator charges nothing for the core's own logic. With `measure --fleet --start-speedup 8 --settle 2s --warm-up 4s --span 4s`, both releases end 3.2 rounds a second,
and acknowledgments' p99 is 625 and 637 ms. So we profiled those two runs, and 600 real nodes on one 32-core machine at 3 updates and 0.3 scans a second.

| Samples of about 110,000, in the simulator | 0.4.1 | 5edd57a4 | Cause |
|---|---|---|---|
| A pass of the round thread, with what is inlined | 3,000 | 9,300 | **Each pass added up the values of two or more finished batches,** 1,200 entries, to see how many batches to keep |
| Hashes of single blocks | 5,500 | 7,600 | Most likely the leaves: under wire version 9, each takes in its slot's take |
| A slot's newest seq | 700 | 2,200 | It looks in three cells, each through two levels of pages |

The batches are now weighed only when one is added. The other two are the price of takes and of paged views, and stay. The simulator makes the first look worse than it is, since each node's memory is cold when its turn comes.
The real nodes did not show it at all, but they ended under one round a second, and each pass took in many messages.

They showed something else. With their paths in doubt, the router ranked all 599 relays 20 times a second, and used none. That took about 3% of a node's time, and all of the router's reviews 6%, on the round thread. It now ranks them only if a way has a relay or seeks one.

**Our suspects were wrong.** Edits give up on a random value within 255 bytes, and zstd tries one in eight, as in 0.4.1. No light site ran. And with bundles by TCP alone, those 600 used the same 0.043 of a core each, against 0.042 with 0.4.1.

## The roofline

The rounds' stages are from the trace. The poll's are reckoned from its total.

| Stage at a fibre site, median ms | By TCP | With datagrams | The network and an idle machine |
|---|---|---|---|
| To the hubs and back | 24 | 23 | 22 |
| The last of eight hubs' turns | 12 | 12 | 11 |
| The latest of eight questions | 17 | 11 | 5 |
| **A poll: median, p99** | **53, 93** | **46, 81** | 38, 40 |
| The rest before a wave | 40 to 60 | 54 | 0, or 60 for cellular owners' entries |
| From signing to the cut's arrival | 105 to 113 | 89 | 35 |
| Values, vouch and seal | 77 | 58 | 28 |
| Vote, certificate and view | 75 | 69 | 30 |
| **A round** | **302** | **270** | 153 |

- **Scans.** The slowest hundredth end with the cellular voters' answers, 81 ms after they began, because one hub stalled. A ratio of 0.6 needs 76. Only a second hub in every block could beat that, and [its messages lost](mixed-fleet-waves-and-polls.md#eight-trials).
- **Acknowledgments** take the rest of one round and most of the next, so their p99 is about 2.1 rounds. A ratio of 0.7 needs rounds of 220 ms. **The wave still misses most:** the cutter has two thirds of it after 45 ms,
  and waits 25 more for stragglers. An earlier cut lost here, [before](mixed-fleet-waves-and-polls.md#eight-trials), and [among followers](followers-on-600-sites.md#a-shorter-wait-for-the-cut-lost).
  The rest cannot shrink while cellular owners sign only after the certificate, as followers need not.
- **With a region hung,** the seal and the certificate each wait 60 ms for cellular shares, so a round takes 350 ms, and 2.1 of those are 735. The aim needs 750, and so no round that is longer than usual.
