# Why acknowledgments miss a wave, and when followers sign

**Decision.** The cutter gleans followers' entries together with their gateways'. A gateway gathers late entries, where it stopped at its third send. Each follower learns its margin from its misses,
and gives up a wave only if waves leave it no time. The rest between rounds and the cutter's wait stay as they were.

Times are in ms. **The aims were missed:** 0.75 of 0.5.0's acknowledgment p99 with 121 voters, 0.7 with 600, and half on one machine. [The last section](#what-stands-in-the-way) says why.

## The problem

The slowest 1% of updates had missed a wave, and we took their owners for late. So a trace followed each entry from its signing, through its gateway, to the cutter.
The commit "Send each row to the cutter from two sources" has that trace and its script, and needs [the trace of stages](where-the-time-goes.md).

| [The mixed fleet](../docs/performance.md#method) with 121 voters, in 89 rounds of 157 | Voters | Followers on fibre |
|---|---|---|
| An entry is signed, from the cut | −49 | −74 |
| From signing to the view | 128 | 160 |
| Entries that miss their wave | 0.5% | 2.3% |
| Acknowledgment: median / p99, by the trace | 208 / 315 | 242 / 420 |

**Followers were not late.** 89% of their missed entries, cellular ones included, were at the gateway 5 or more before its wave.

| Of 801 missed entries | Why |
|---|---|
| **63%** | The cutter's source for a row was late. The cutter **gleaned** that row's ten voters from a row mate, saw none missing, and cut without the row's 40 followers |
| 28% | The gateway was late, and its own entry missed too. These are the same few in round after round, since one gateway has four followers |
| 9% | The entry came after the gateway's own, and the cutter waits only for voters |

**What a missed entry suffers.** The next cut takes it, and no newer update is held until it is acknowledged. But a follower that had an entry out, and under 60 until the next wave, aimed at the wave after.
So its first miss cost the newer updates a round too.

## What each change gained

The simulator has 121 voters and 479 followers for 20 s, with pauses of up to 50, and small values at the fleet's period:
`measure --fleet -n 121 --followers 479 --nodes-a-machine 1 --tunnel-mtu 1500 --link-mbit 100 --cellular 20% --thin 5% --slow-uplinks --value-bytes 130 --wave-budget 880000 --work 1.8 --pauses 0.5 --busy-pauses 4 --pause-max 50ms --pause-skew 0.5 --scans 1 --taken --settle 1s --warm-up 3s --span 20s --drain 600ms`.

| Followers' acknowledgment p99, seed 0 | Fibre | Cellular | Bundles from each relay in a round |
|---|---|---|---|
| Before | 372 | 570 | 2.28 |
| A fixed margin of a sixteenth of the period, and no wave given up | 344 | 584 | 2.31 |
| That, and **followers are gleaned** | 316 | 586 | 2.33 |
| That, and a second source of each row for the cutter. Lost | 348 | 596 | 2.29 |
| Gleaning, **the learned margin** and **gathered late entries** | 358 | 584 | 2.48 |
| Seed 1: before, and those three | 374, 300 | 566, 568 | 2.26, 2.47 |

In seed 0 a pause had a fifth to a third of the cutters [probe](#what-lost) in every row but the first, which moves the p99 more than most changes do. The last two rows have that trial on probes too, and a first form of the gathering, which
held every late entry back. Since that made more bundles, the first late one now leaves at once. The learned margin and the gathering were not run apart.

**On the mixed fleet,** one run each, the entries that were left out beside a gleaned gateway's fell from 501 to 16, and all misses on fibre from 2.3 to 1.6%. The second run had more starved gateways, which were four fifths of what was left.
Its p99 was 389, beside 394 for the build before in that series. So **that run shows no gain in the p99.** Followers signed at −74 as before, since waves there leave too soon after their certificates.
Followers have since learned to [leave such gateways](polls-through-both-voters.md).

With that too, one later series had 408 and 414 on fibre without these changes, and 375 and 370 with them. A second series had only builds with them, and 338 and 332. The builds differ by a few other commits too,
and runs of one build by 37, so the gain is likely and not proved. Cellular sites had 543 and 580 without, and 523 to 579 with.

| 31 voters and 469 followers on 32 cores, three times in turn | Followers' acknowledgment p99 | Their scan p99 | Cores of a voter |
|---|---|---|---|
| Before (4867cfff) | 978, 920, 856 | 151, 139, 131 | 0.26 to 0.27 |
| All three (4d8701be) | 823, 797, 849 | 141, 137, 149 | 0.26 to 0.27 |

### The margin

It is a sixteenth of the period, and half as much again after each miss, up to a third. Each entry in time takes a 32nd of the excess off.

- **It has a floor.** A follower takes the wave for 5 later than it is, and for 14 later at the 97th percentile. An entry that is up to 10 late still makes the cut nineteen times in twenty, so no miss shows it. But it costs its row a bundle from each relay.
- **Its growth does not follow the round trip,** as our first form's did. Cellular followers miss 2 or 3% of waves for lost packets, which no margin mends, and by arithmetic would have signed 38 earlier for nothing.
- **Voters learn no lead.** One signs only after its certificate, and those that miss have that late. [Signing before the beat lost](late-owners.md#what-we-tried).

## Why one machine takes a second

This is the build before, with 31 voters and 469 followers. Rounds took 381, and the processors were nine tenths full.

| From the cut | Median | p90 |
|---|---|---|
| The last view is at a voter, and its wave begins | −191, −138 | |
| Two thirds of the voters' entries are at the cutter | −40 | |
| A follower has unpacked the draft | 136 | 256 |
| The view is at a voter, and at a follower | 196, 230 | 253, 297 |

Each round has 469 processes unpack and hash a megabyte, at the priority of the voters' seal and votes. So a round lasts as long as the machine needs for it, and an update waits for two: a median of 685.
**Pacing's fault was the third round.** 7% of followers' entries missed, and the p99 was 1,188. Over half of those had reached a gateway in time for the cut. We read the cause from the code: its fifteen followers' entries come one by one, and used up its three sends.

| One run each | Rounds | Followers' scan / acknowledgment p99 | Voters' |
|---|---|---|---|
| As it was | 381 | 220 / 1,188 | 171 / 1,064 |
| No rest between rounds | 380 | 218 / 1,235 | 237 / 975 |
| Voters' rounds at nice 0 | 277 | 346 / 1,182 | 323 / 851 |
| That, and a third of the waves' rate | 312 | 346 / 1,240 | 276 / 869 |
| The fixed, shorter margin and gleaning, with no gathering. 31% missed | 410 | 217 / 1,371 | 178 / 988 |

Quicker rounds only left the followers further behind, and slowed scans. The last row with nice 0 and a third of the rate had 214 / 988, in one run.

## What lost

| Trial | Result |
|---|---|
| With 600 voters, a rest of 25% of a round's work, for 60% | Rounds took 302, for 334 in an earlier series, but 8.6% of entries missed for 2.1%, and a voter took 0.177 of a core for 0.165. The p99 was 786, where builds with the usual pacing had 639 to 798 |
| With 600 voters, the cutter may wait 34 longer | 0.9% missed, and the wave took 143 for 108. The p99 was 786 too |
| A second source for the cutter | See above. We did not trace why |
| One cut that had not spread has cutters probe for 1 s, and only a second for 20 | Cutters that abandon their turns raised the p99 from under 196 to 212. In seed 0 a fifth still probed |
| A follower keeps one seq in hand, to sign before or after a certificate as it likes | Not built. It changes R1, and could gain about 10 |

## What stands in the way

An update waits for up to a period, and then for its entry. So with no miss at all, the p99 is those two and their spread.

| | Period | From signing to the view | With no miss | The aim |
|---|---|---|---|---|
| 121 voters | 157, by the waves' budget | 128 at a voter, and 160 at a follower | About 315 and 345 | 290 |
| 600 voters | 334 | 290 | About 700 | 400 to 450 |
| One machine | 330 | 365 | About 800 | 490 |

- **With 121 voters** the cutter has two thirds of the voters 24 before its cut, and then waits for no timer in most rounds: it cuts as the last entry comes. The rest between rounds costs nothing there, since the budget sets the period.
  A shorter period costs processor time, and so scans.
- **With 600,** the cutter is queued for a core for 58 of the 97 from its entry to its cut. Neither a shorter rest nor a longer wait helps.
- **A voter that once lacks a cut's entries for a step** takes that for liars, and probes before its cuts for 20 s. We think that is why 3 rounds of 89 were cut 26 to 39 late. Two of those were the voters' slowest.
