# Followers

**Decision.** A site can do the main job without voting. It is pushed each view as a draft, when the round's cut arrives, and the certificate follows. It polls through one voter and is fed by another, or by a follower.
Its entry leaves with its gateway's. [The manual](../docs/followers.md) has what users see, and [F1](../docs/dev/spec.md#followers) the one new rule.

Pairs are scan / acknowledgment p99, in ms.

## The problem

Among 600 voters on real links, 0.4.1 had 152 / 840 at fibre sites. Every site relays, answers every poll, and signs and checks twice a round, at 0.13 of a core and 800 messages a second.
Quick sites waited for slow ones, and a thin site's value was up to 9 s old in everyone's scans. No change to a round among 600 halves that. But f need not be 199.

A light site could not take the load. It has one poll and one entry out at a time, fetches whole values after each poll, and waits for a certificate. Its entry ripens for over 100 ms before any cut takes it.
All of a gateway's guests share a twentieth of a core.

## The roofline

For 121 voters and 479 followers in four regions 20 ms apart, with 2 KB of telemetry at 20 Hz, five scans a second, and 7 rounds a second. These figures are arithmetic, from the unit costs in the first column.

| For each second | A follower | A voter, for followers alone |
|---|---|---|
| **Bytes.** A changed slot takes 15 and about 110 as fields, so a view takes 75 KB | 4.2 Mbit/s in, and 0.12 out for entries | 17 Mbit/s for its four, before referrals |
| The same for random values, at 1.24 MB a view | 69 Mbit/s in | 139 Mbit/s, since it keeps two |
| **Packets** of 1,448 bytes. A poll is one each way, and an entry two | 380 in. 26 out, and TCP's acknowledgments | 1,500 out. And 160 datagrams each way for polls, before they share any |
| **Processor:** a pairing for each certificate, 1.3 ms | 9 ms | |
| Hashing 600 values, 2.5 µs each | 10 ms | |
| Unpacking them, 1 µs as fields and 3 by zstd | 4 ms | 4 ms to pack, once for all who keep up |
| Signatures, 30 µs each in batches | | 100 ms |
| Tags, 0.1 µs each, and 81 to check | 0.1 ms | 0.3 ms, for 2,400 polls |
| TLS and TCP, 2 ns a byte | 1 ms | 4 ms |
| 25 calls of its clients, and 1.2 MB for each scan | About 15 ms | |
| **In all** | **0.04 of a core** | **0.11 of a core** |

- **A scan** cannot be quicker than the way to the gateway and back, a hub's turn and one trip to the other regions. That is 1 + 0 to 10 + 21 ms on fibre, and 80 more on a link that adds 40 each way.
- **An acknowledgment** waits for the next wave, up to 143 ms, then 85 for the round and one hop each way. So its p99 cannot be under 230 while waves are paced by whole values.
- **A thin link** of 3 Mbit/s carries a view of 300 ms' changes in 300 ms. A scan waits for the view under way and the next, after its poll's way up: about 700. An update waits for one view more.
- **600 sites on 32 cores** need 569 × 0.04 for followers, 31 × 0.3 for voters and 5 for the load: 37 cores. So that machine can make only about 4 rounds a second.

The signatures are the voters' largest new cost. Only 2f+1 voters need check each, which saves a third and was left out. A pairing at each follower could go only if a poll could acknowledge, which R17 does not allow.

## The design, and what else was weighed

| Question | Chosen | Rejected |
|---|---|---|
| When do values leave? | When the round's first cut is filled, about 25 ms before any voter names that view. A wrong guess costs one more small difference | At the vote: scans would wait for the transfer. As entries arrive: liars could send values that no cut has |
| What is on the wire? | Whole views, each as its difference from the last on that link. A certificate names one of the last three | Batches and seals: a follower that skips would need all of them |
| Who polls? | A voter, as for a light site, with reports merged into one message | Datagrams straight to hubs. That saves 1 ms on fibre, and needs 479 more Noise sessions at every voter |
| How many connections? | Two voters, one for polls and one for views. Each is the other's spare, and no answer waits in TCP behind a view | One: a lost packet of a view would hold up every poll. Two to one voter and a third spare |
| Who feeds whom? | A feeder over its budget refers subscribers to quick ones that stay. The follower moves only once the new one has delivered | A tree from the roster, which cannot know who is slow or behind NAT |
| How is a link paced? | By receipts. A view leaves when the last is received, or should have passed the narrowest point. At most two are out | TCP's own room, which fills a router's queue. Stop and wait, which idles a long link |
| Where is the code? | `Guest` has a `follower` in place of its jobs, so rosters, marks, status and the driver are shared. The feeder has its own thread and knock | A mode of the gateway, whose thread is slowed on purpose and sleeps when light sites flood |
| How does an entry travel? | Whole to the gateway, which packs it against its own snapshot and sends it in its own bundle. No message between voters changes | Packed by the follower: a thin one's base is too old for the voters. As a light entry: two rounds later |
| Does a round wait for followers? | No. The certificate says when the next wave leaves, and the follower aims at that, or at the one after | Waiting lets any of 479 hold up all |

## In the simulator

`stillframe-sim measure -n 121 --followers 479 --telemetry --cellular 20% --thin 5% --link-mbit 100 --work 1 --cores 1 --settle 2s --warm-up 5s --span 3s`, one run of each, in this order.
Followers' and feeders' work is free there, and each of their hops waits for a tick of 2 ms. A follower's line is one queue. Its telemetry has six digits, where the real load's has five.

| | Fibre | Cellular | Thin, median | Voters | Rounds a second | Mbit/s from a voter to followers, mean and most |
|---|---|---|---|---|---|---|
| The first version | 54 / 312 | 274 / 582 | 1,910 / 2,906 | 37 / 220 | 7.0 | 10.7, 28.2 |
| Far followers poll through both voters, under wire version 9 | 54 / 252 | 208 / 558 | 1,988 / 3,110 | 38 / 240 | 7.3 | |
| Texts as fields, and a margin before the wave | 56 / 258 | 200 / 574 | 1,550 / 2,562 | 38 / 236 | 7.7 | 13.1, 22.3 |
| No referral of those that skip. This is the code as it stands | 56 / 258 | 214 / 566 | 1,660 / 2,554 | 38 / 237 | 7.7 | 13.2, 22.3 |
| The third row with `--wave-budget 20000000` | 54 / 278 | 204 / 510 | 1,626 / 2,630 | 38 / 206 | 9.7 | 11.7, 25.8 |

A view takes about 83 KB, and a follower sends 39 messages a second. Of 479, 312 are fed by a voter and 165 by one of those.
**Thin links are far from their roofline.** In every run, over 1% of their calls had not ended 4 s after the last began, and in the fourth over 10% of updates. The cause is not traced. We suspect races, since a rival that has forgotten the follower's base sends a whole view over the same line.
Among 16 voters and 184 followers they have 700 to 750 / 1,170 to 1,280, and every call ends.
Quicker rounds buy little, since more entries then miss their wave. No run has left out F1 or the drafts, so their share of the gain is arithmetic only.

## On one machine

`scripts/bench/local PROGRAM 31 --followers F --values telemetry --warmup 5 --duration 8` on 32 cores, three runs of each. Waits are the followers'.

| Followers | Their `peers.bulk_nice` | Scan p50 | Scan p99 | Acknowledgment p99 | Cores for a follower, a voter | Failed calls of 98,000 or 196,000 |
|---|---|---|---|---|---|---|
| 269 | 5, the default | 20 to 21 | 115 to 141 | 424 to 478 | 0.045, 0.30 | None |
| 269 | 0 | 22 to 24 | 125 to 139 | 412 to 489 | 0.045, 0.30 | None |
| 569 | 5 | 880 to 4,050 | 3,600 or more | 2,900 or more | 0.029, 0.21 | 63, 89 and 23,585 |
| 569 | 0 | 1,100 or more | 4,300 or more | 3,600 or more | 0.030, 0.21 | 2,232, 9,121 and 154,230 |

**So 600 sites fill one such machine,** as the roofline says. The failures [had another cause](followers-on-600-sites.md#600-sites-on-one-machine). It is full, and makes about 2 rounds a second. `check` found failed calls in those runs, and no other broken promise.
With 269, voters' scans have a p99 of 32 to 37, so a follower's tail is its own. All followers unpack each view at the same moment, which is the likely cause. Feeding all from voters changed nothing in an earlier version.

## On 600 real sites

[That has its own entry](followers-on-600-sites.md). Everything above is from before it.

## Checks

The model check of F1 catches each of six weakenings. Of `--followers` seeds 1,000 to 1,599, one fails: in 1472 a call at a voter takes 5.03 s after the healing. The same seed passes without followers.
In the stall, voters ask each other for the batches of rival cuts and for two guests' entries, and get empty answers. The cuts had [misnamed takes](hundred-thousand-seeds.md#older-seeds).

### The thin link's limits

`a_thin_link_skips_views_and_queues_none` first allowed 1,500 / 2,500. When it failed, its author raised that to 2,500 / 3,500, on the ground that a view takes a second. A model that wrote none of the code then worked out what the link allows.

The line carries 23.8 KB a second, of which about 22 are left for views. Each of 40 slots has 100 fields, and a changed one takes about 30 bits. So a view in which all have changed takes 15.6 KB, or 0.7 s.
But only 1 − e^(−2t) of the fields change in t seconds, so views settle at 0.45 to 0.55 s. A scan takes two of them and 0.18 s on the way, which is 1.1 to 1.3 s. An update takes one more. **So the first limits can be met.**

| Followers' values | Scan / acknowledgment p99 |
|---|---|
| As the simulator writes them: a request's number in 8 binary bytes, then the text | 1,964 / 2,756 |
| The same with that number in 8 digits, as an experiment | 1,210 / 1,782 |

One changed byte outside a field made `fields::pack` give up, and the whole value went to zstd. The workload stayed as it was. `pack` now overwrites such bytes in place, and the test meets its first limits.
Every simulated figure above is from before that, with those 8 bytes in each follower's value.

### The second reading

The same model read F1's code and its callers, and found nothing that rests on a draft. As at a voter, a confirmed view also serves `max_age_ms`, and a draft's values may go ahead to a client, which is told by digest which count.
It tightened the simulator in four places. A voter's scan must be as high as any that a follower had confirmed, and a fed guest's as any that a voter had. A voter that is a quorum alone must have synced its vote. And the limit on a guest's value no longer comes from the kernel's own function.

## What failed, and wrong guesses

- **Racing a thin link's upstream.** A follower that lagged asked a second voter for the same views, over the same full link. The time in which a view is arriving now counts as the link's. A liar can use that, by dripping.
- **Counting rounds to blame a gateway.** A thin follower sees every fifth round, so it replaced its gateway after each entry. It counts views.
- **Four unanswered polls at most.** On a thin link answers wait behind a view, so later scans could not poll and missed the next view too. That was 2.85 s where two views take 2.2.
- **That zstd would do.** It does while a follower keeps up. But a link that skips gets larger differences, and so skips more.
- **Referring whoever costs most.** A thin follower that is referred takes a second stream and a whole view. One that skips now stays, but that did not shorten their tail.
- **Hedging every late poll.** With the least caps, those questions pushed each other out of a hub, and 3 of the first 300 seeds stalled. Only the newest is hedged, and guests' polls wait for room.
- **Learning waits only from calls that were in time.** In a slow fleet none is, so all were repeated for ever.

## Next

[The 600 sites](followers-on-600-sites.md) and [lying feeds](lying-feeds.md) have what has been done since, and what still misses its aim.
A follower is fed every slot, light sites' too. Among 100,000 slots it must choose.
A follower behind NAT is offered in vain once by each feeder.

## Showing how followers are fed

An operator asks one voter, and a voter knows only the followers that it feeds itself. So each follower puts its upstream and its lag in the pings that it already sends to its two voters, and those pass that on in their answers to a survey.
Asking each follower was not tried: one behind NAT cannot be dialled, and it would take 479 connections. The lag is the lesser of the two voters' leads, so one liar cannot make a follower seem late. The row takes the middle of the voters' reports, for the same reason.
