# Slow and lossy links

> This entry was written for release 0.1.0. It has been replaced by [hubs](hubs.md).

Figures are p99 in ms, scan / acknowledgment, one run each unless a range is given.

## One node with a tenth of the bandwidth

**The problem.** In `stillframe-chaos slow-link`, the slow node's first scan took 14 to 29 s, or missed its 30 s. Three changes on the
receiving side had failed ([going-around-liars](going-around-liars.md)). We logged every message at that node.

**The wrong guess** was that old bundles on the way *in* were the cause. The node sent 500 to 1,300 KB/s into an uplink of 102:
pleas of 214 KB each, its own proposals to every voter, and relayed bundles. Its request to stop the bundles waited behind these.
Connections then timed out, and each new one subscribed it again.

| Change | First scan, s |
|---|---|
| At first (`a32f6dc`) | over 30 |
| Say "skipping" on the control lane, and have peers reset the bulk connection. While behind, relay nothing and rarely plead (`8896a96`) | 6.7, 7.1, 26.7 |
| Skip after 750 ms when four rounds behind (`b8c1b4e`) | 6.5 to 8.6 in six runs. With the lead as the slow node, 8.8 and 22.8 |
| Also reset every connection if the node's own queues are stuck (not committed) | the lead: 7.1 to 17.2. Its backlog was in the kernel, not in the queues |
| The same if peers leave its request unanswered (`da5f916`) | 6.1 to 8.8. The lead: 7.8 to 15.0 |
| Wait 4 s before skipping if the waves keep up with the certificates (`f9bc6fd`) | 7.6, 8.8, 27.3 |
| Only if they are rounds ahead of the snapshot too (`219bfa0`) | 5.5 to 8.5 in 24 runs, 12 of them on 8 to 11 cores. The lead: 7.1 to 11.7 |

We kept no logs of the runs of 26.7 and 27.3 s, so the changes that follow them rest on reading the code.
A view is 2 s of this link, and a scan waits for the fetch under way and then the next. That is why later scans take 4 to 9 s.
Smaller socket buffers were not tried again: only a reset empties a socket.

## Every site on a cellular link

**The problem.** With 80 ms between *every* pair of nodes, rows are not local and a wave takes some 13 hops. Simulated, with telemetry,
20 Mbit/s and 0.5% loss. At first, with 144 nodes:

| Change | No loss | 0.5% loss |
|---|---|---|
| At first | 991 / 7,247 | 1,017 / 7,191 |
| Timeouts count the round trip within a row (`3e0c96a`) | 291 / 2,069 | 744 / 5,927 |
| Gather polls for longer, stop waiting for stragglers, skip claims (`37c9d01`) | 323 / 1,479 (with claims) | 586 / 2,545 |
| Every poll through two portals (`5448681`) | not run | 453 / 2,101 |
| Two portals only where the row is far (`fd64bb2`, kept) | not run | 431 / 2,429 |

Loss was not the trouble: nodes took an ordinary wave for a failed lead. Two portals on a fast network of 256 nodes gave 51 ms against 53,
for 22.4 messages an operation against 20.2, which is not worth it.

**The simulator's TCP was too harsh.** It charged 280 ms for every lost packet. We sent messages over Linux's TCP, through a TUN device that adds
40 ms each way and drops 0.5%. The median late message was 64 ms late when they were 20 ms apart, 81 at 75 ms apart, 248 at 200 and 301 at 500.
The simulator now charges a round trip plus the connection's last gap, up to 200 ms (`8ec358b`). That alone took 100 nodes' scans from 468 to 327.
Through the same device, with no cap on bandwidth, 100 real nodes gave 371 / 1,961 and 369 / 1,940. With the host's load average over 300, two runs gave
569 / 2,824 and 529 / 2,382. In two more, before the device's process had priority, no update finished. In the one of these that we
looked into, the device had fallen behind and round trips took 2 s.

**At 600 nodes updates failed.** Every owner that missed a wave offered its whole value to the lead, which took 1.4 of the lead's 2.5 MB/s.
So the lead's bundles came late, more owners missed the wave, and it put their values in side batches, which every voter had to fetch.

| Change, at 600 nodes | Result |
|---|---|
| At first (`a32f6dc`) | 554 / failed |
| The gentler TCP, and gaps filled from neighbours (`c8cbd64`) | 472 / 5,811 |
| No offer for merely missing a wave (`a1e65ac`), no wait for laggards (below), and a head's own share waits for its row (`d0b5a05`) | 374 / 2,854 |
| Keep differences that come early (`ffa4a3a`), and a head's own tag waits for its row (not committed) | 370 / 2,281. The second doubled the portals' messages and saved no bytes |
| Relay once 15/16 of a group is in (`65e9375`, taken out), with few scans | acknowledgments 2,024 against 2,007 |
| An entry is overdue a wave later (`1d46f4c`), with few scans | 2,076 against 2,007, and no offers at all |
| Second polls go to the four regular portals (`c30bec2`) | 579 to 960 / 2,960 to 3,004 |
| They go to four others (`430b76f`) | 368 to 378 / 2,208 to 2,549, in three seeds |

A portal's answers grow with the square of its scanners, so their number matters. The busiest still receives 2.3 MB/s, and the simulator counts no
packet headers. A real link of 20 Mbit/s would be full.

**What remains.** The target for acknowledgments is 750 ms. A round at 600 nodes takes about 910: 520 until the wave is cut, 200 for the seal and 190 for the
vote. An update waits for one round and rides the next, and more than one in a hundred loses a packet and needs a third. Even with no loss and no waiting
a round is 13 hops, or 520 ms. Owners would have to sign before their round's certificate, which R1 and R11 forbid. We did not build that, nor a UDP lane.
[far-waves](far-waves.md) has what was tried later.

## A quarter of the sites on cellular links

**The problem.** A quorum then needs 67 of the 75 fast nodes, and nearly every one of them had a slow relay among its sources.
Simulated with `measure --telemetry --cellular 25 --link-mbit 500 --jitter 1ms --warm-up 5s --span 5s`, three seeds. With no slow site: 42 / 267.

| Change | The fast sites | The slow sites |
|---|---|---|
| At first | 51 to 87 / 450 to 497 | 878 to 1,320 / 1,772 to 1,986, and a median scan of 300 |
| Leave sources that lag, and wait for none (`ffa4a3a`) | 52 to 54 / 298 to 300 | much the same |
| Keep early differences (the same commit) | 52 to 53 / 294 to 376 | 485 to 935 / 1,246 to 1,679, and a median scan of 111 |
| Follow the ballots that came during a fetch (`3b02b35`) | 51 to 54 / 299 to 357 | 400 to 495 / 772 to 888 |
| Move subscribers off crowded relays (`f0eef7b`), with other changes | 53 to 54 / 324 to 349 | 995 to 1,403 / 1,615 to 2,260 |
| A slow site fetches at once (`ab700f8`) | 53 to 55 / 313 to 327 | 159 to 181 / 562 to 627 |
| Heads do not wait for laggards' shares (not committed), eight seeds | 51 to 53 / 278 to 414 | over 1,000 for scans in two seeds |

**Who is slow** is read from the certificates: a member lags if its row's votes keep making them and its own does not. A node could instead declare its own link slow.
But where all links are slow, all would, and subscribers would try every relay in turn. Certificates cost no message, and then show no laggard.

**Slow sites stayed behind** because each difference rests on the last. A node that had missed one wave could read no later one, and fetched whole views for ever.
At 600 nodes the slow sites' median scan was 2,047, and is now 123. Their p99 is still 1,686, since a site that does fall behind needs seconds to rejoin.

## Crowded relays

On 600 real nodes the busiest relay had 22 subscribers, where 7 is even. Those of a slow machine's nodes had all moved to the next member in the roster, and
the extra members of larger regions leant on the same few. A relay could refuse strangers, but liars would then fill every relay's places. So it serves them, and
asks the surplus to move (`f0eef7b`). With 25 slow sites among 450 simulated, the busiest relay went from 1.95 times the median's bytes to 1.27.
