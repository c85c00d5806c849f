# Members that do not vote

**The problem.** Every site had to vote and to receive every value: 5.8 TB a month at 600 sites, even for a dispatcher that needs 20 slots. A control room had to trust one site.
Real plants have thousands of home batteries, which must not hold the votes. [The specification](../docs/dev/spec.md#light-sites-and-observers) has the rules that we chose.

## Choices

Only the chosen option of each row was built. The figures for the others are arithmetic, for 600 voters and 9,400 light sites that each write and scan every 5 s.

| Question | Chosen | Left |
|---|---|---|
| Proving some slots | A path in BLAKE3's own tree: 1.3 KB for adjacent slots | A tree of our own would halve that, and change every certificate |
| A guest's poll | It rides in the hubs' questions, and the gateway forwards the reports: about 100 more messages a second for each voter | The gateway asks every voter: 3,760. One asker for all guests: 24,000 at that voter |
| The rules | The voters' own `Freshness` and `Owner`, on a snapshot that has only some slots | A second copy of R1, R2, R10, R13 and R17 |
| The port | The peer port. Two bytes before TLS hand the socket to the gateway's thread | A port of its own needs a firewall rule and an address in the roster at every site |
| Spare gateways | None is kept open. A late gateway is raced | Two kept ready save two round trips after a failure, and treble the connections and the idle traffic |
| What a gateway remembers | Nothing between asks. The guest names the seqs that it holds, at 10 bytes each | Remembering what was sent costs a whole view at each change of gateway |
| Light entries in rounds | In the wave's cut, once they have had twice the time to spread | Cuts of their own need a second seal a round, at a pairing and a sync for every voter |
| Their signatures | At first R4 as it was, so each was stored with its seal: 124 KB/s | Checking them before vouching, which [we chose later](#fitting-9400-light-sites-on-600-voters) |
| The total rate | Every site's gap grows until all fit, so the roster alone decides it | Sharing it as it is used would let hostile sites take the others' part |
| Slots | In order of admission | Keeping 2,048 for voters keeps certificates short, but gives a cluster of six 2,050 slots |

## Figures

One quiet 32-core machine ran 31 voters at the full rates, 2,000 light sites and 4 observers, each as its own process, at commit `0b7ad07f`. These are the p99s of three runs of 8 s, in ms. No operation failed, and every history passed.
`scripts/bench/local target/release/stillframe 31 --light 2000 --observers 4 --scan-slots 0-30` gives the second row.

| Each light site | Voters' scans | Voters' updates | Light scans | Light updates | Observers | A voter's cores | A light site's GB a month, without TCP's headers |
|---|---|---|---|---|---|---|---|
| Is off | 7.5 to 8.6 | 63 to 68 | | | | 0.24 | |
| Writes 256 bytes and scans 20 adjacent slots every 5 s | 10.3 to 10.8 | 69 to 72 | 20 to 21 | 120 to 124 | 23 to 27 | 0.33 | 4.2 to 4.4 |
| The same, with 20 scattered slots | 9.7 to 10.8 | 67 to 68 | 21 | 118 to 127 | 21 to 25 | 0.34 | 17 |
| Writes and scans three times a second | 804 to 1,375 | 2,837 to 4,540 | 1,335 to 1,866 | 3,258 to 4,243 | 1,208 to 1,868 | 0.39 to 0.43 | 43 to 48 |

In the last row the light sites took about 16 cores and the voters 13, besides the load. The machine was full, so the row does not say what such sites cost voters that have processors of their own.

In the simulator, a light site that writes 256 bytes and scans 20 adjacent slots every 5 s moves 3.45 GB a month among 1,000 slots and 3.49 among 10,000. An idle one moves 0.09.
That is with four voters, and 130 bytes of headers for each message. 600 voters add about 1 KB of tags to each scan.

`scripts/bench/light-traffic target/release 31 SLOTS` counts real processes' traffic at their interface, both ways, with the headers of TLS, TCP and IP. These are GB a month, as the mean of 20 sites in one run.
With 600 voters, the tags on each entry would add about 2.6 to a busy site, by arithmetic.

| Each site | 1,000 slots | 10,000 slots |
|---|---|---|
| Writes, and scans 20 adjacent slots | 4.88 | 5.56 |
| The same, with 20 scattered slots | 15.95 | 17.07 |
| Is idle | 0.09 | 0.09 |

## What went wrong

- **600 voters collapsed under 9,400 light sites,** at commit `9d82277`. All 10,004 processes were ready in 38 s, but under load no update finished in 15 s. The voters' machines were full: each voter sent 2,400 messages a second, against 814 in the calm.
  Lateness made work. Each late poll went to three hubs a block, or to every voter, and each late entry was spread again every second by three gateways. Both now come from small budgets, whose gain has not been measured by itself, and entries travel with the waves.
- **Guests' polls shared the place of the voter's own.** Among four voters with the least caps, one flooding light site kept a voter's scan waiting for 18 s. A seed found it.
- **Rounds for light sites alone went at once.** That was harmless until a lone update went at once too. Forty hostile sites then raised the voters' p99 from 37 to 59 ms among 16, since an empty cut left on the beat, just ahead of the entries.
  Such a round now waits until 150 ms after the last.
- **A gateway sent only the slots that were written.** After a restart that lost a slot's only value, a guest kept its own copy, found that no view matched, and took every gateway for a liar.
- **A light site signed its waiting value again under a roster that had lowered its limit.** Gateways closed the link on it, so nothing else got through either. A model tester found it.
- **A guest dialled one voter at a time.** With 8 of 13 behind NAT and three more hung, it took 6 s to find a gateway. The same tester found it.
- **An entry for a distant round paid for all before it,** so a hostile light site could pass its rate.
- We first let the search choose the absent voter of each round, and the order of answers. Two searches then had 1.5 and 2.1 million states, and the third did not end in six minutes. With one stale voter that answers first, each has under 100,000, and they catch their weakenings.

## Fitting 9,400 light sites on 600 voters

**The arithmetic.** They add 1,880 entries and 1,880 polls a second, and a voter has about 0.04 core to spare. A packet costs 56 µs at each end.

| For each voter | Before, cores | Change | After |
|---|---|---|---|
| Signatures, at 25 to 50 µs | 0.047 to 0.094 | A tag for each voter (G6). Only the gateway's row checks signatures | 0.002 to 0.004 |
| Polls, at 16 packets each way | 0.006 | They wait for the gateway's own poll | About half |
| The cut. 470 light entries of 20 different seqs took 4.7 KB, so five datagrams for each of 600 | 170 ms a round, at the cutter | Packed, under two bytes each. In the simulator among 100, a cut fell from 2,760 bytes to 590 | 34 ms |
| Views of 10,000 slots, maps by slot, and the gateway's tree | Not known | Lists by slot, and 16 chunks hashed at once | See below |

Signatures alone were over the budget, and the cut had not been suspected at all. A profile of the simulator (`measure -n 100 --light 9400 --telemetry --sync 40ms`, where signatures are free) had 39,600 samples in the voters' cores before, and 29,500 after.
What is left is flat: cloning and dropping each slot's value twice a round is a ninth of it.

| Checking light entries | Verdict |
|---|---|
| Each voter checks a sample, or only some voters check | Unsound. Liars and the voters that miss a forgery make a quorum |
| Each slot has a panel of 400 | Sound, and saves only a third |
| **A tag for each voter, or else the signature** | **Chosen.** We had first ruled it out, since a lying owner's slot could then hold an unsigned value. But a lying voter's can already (R4), and no promise covers either. It costs a site 4.8 KB an entry among 600, or 2.5 GB a month |
| Tags of 32 bits | They would halve that, but a relay learns from each ban whether a guess was right |

A gateway sends each row mate the tags of all who may subscribe to it, and not only of those who do by default. Otherwise every change of source would turn a row's tags back into signatures, just when the fleet is busy.

**On the fleet,** with telemetry at the voters, which scan their own 600 slots. Each row is one run of 15 s, and pairs are scan / acknowledgment p99, in ms.

| Build | Light rate | Voters | Voters with no guests | Light sites | Observers | A voter's cores, against none |
|---|---|---|---|---|---|---|
| 8560e8f4: the table above | A quarter | 72 / 612 | 82 / 622 | 205 / 891 | 205 | 0.153, 0.139 |
| The same | Full | **46% of updates fail** | The same | 45% fail | 3,822 | 0.196 |
| With f730996d, and with lateness judged by polls | Full | 73 / 618 | 67 / 430 | 209 / 890 | 286 | 0.165, 0.139 |

The second run collapsed as the load began, and was recovering at its end. Its counters showed lateness making work in four ways. Gateways received each entry six times, with all its tags. Guests dialled another gateway at every hedge, and moved 35 GB a month.
Gateways polled again though they lacked only a view, and in the end asked all 600 themselves. Relays sent light entries in packets of their own. f730996d mends those, and derives the sites' keys before the load.
The third run had both that and the change to the polls, so what each gains alone is not known. In it no operation failed, the history passed, and the median light site moved 7.8 GB a month without TCP's headers. The busiest moved 13.4.

## Open

- A light site cannot plead, so its progress among lying cutters rests on the advocates, and not on a run of its own.
- A light value rests on shards for 16 rounds, and is replaced after about 20. So a voter writes nearly every one whole: 1,156 KB/s on the fleet, against 325. A longer rest would spare most of that, and lengthen the return from a blackout. We left it, since 64 rounds would mean four times as many batches to decode.
- Light sites that send wrong tags bring the signatures' cost back. That has not been tried among 600.
- **Floods slowed real voters fourfold,** and [still up to twofold](guest-floods.md). With `scripts/bench/guests`, in one run on 32 cores, 200 light sites sent every ask to all 31 voters. The voters' p99s were 26.5 ms for a scan and 298 for an update.
  Beside ten lying gateways they were 9.6 and 68, and light sites waited 24 and 171 ms, and 3.7 s at most. No operation failed, and the histories passed. The calm figures were not kept.
- On one commit, `hostile_light_sites_slow_the_voters_by_less_than_half` failed for two of seven lies. Among 16 voters, updates took up to twice as long for 350 ms, once in 9 s, which raised their p99 from 37 to 60 ms.
  It passes after unrelated changes to the rounds, and the cause of that hiccup is not known.
- `stillframe-sim replay 5186 --guests` stalls. A light site holds links to all three correct voters of four, and repeats a poll and a watch of all slots for over a minute, while rounds go on. The cause is not known.
