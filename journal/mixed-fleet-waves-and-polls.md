# Fewer polls and fewer fetches in the mixed fleet

**The problem.** [The rules for slow voters](slow-voters-in-a-quorum.md) left the fibre sites' acknowledgments at 0.96 of 0.4.1's p99, where the aim is 0.7. Real voters waited 23 to 30 ms for values in every round, and a fibre node sent over 800 messages a second.

**The question for the fleet.** The simulator's voters hardly wait for values, and its rounds are far too long once its machines pause as unevenly as real ones. Which of a dozen small rules shorten a real round or a real poll?
And what is then left against 0.4.1: calm, with a region hung, and with slow sites side by side?

Pairs are scan / acknowledgment, in ms. "Fibre" leaves out the tenth of the machines that lost most time to other tenants. The commit "Try further cures for slow voters and late waves" has every switch.

## What the earlier recordings showed

We split them by machine, and counted the rounds that each update lasted.

- An acknowledgment's p99 is two long rounds at most machines, and a missed round at few. So only shorter rounds help it.
- A cellular voter waited a whole round trip for values in nearly every round, so it fetched. A voter depends on 24 relays, and those on 120 cellular owners that lose 0.5% of their packets. In 45% of the rounds, one of its relays waits for TCP's repair.

## Packets

These are what a node takes in a second, without TCP's acknowledgments, among 600 simulated voters on busy machines (`--mixed-fleet --pause-skew 0.6`) at 1.8 rounds a second.

| Kind | With the first rules | The least | Why |
|---|---|---|---|
| Polls and reports | 266 | 80 | One of each for eight blocks, five times a second |
| Entries and bundles | 283 | About 250 | 24 entries and 23 bundles of five packets a round |
| Questions and answers | 229 | 166 | One of each in a turn of 12 ms |
| All else | 73 | About 35 | |

The widest gap is further hubs. A scanner asked second hubs once one in 170 had failed, and also tried each that had been late. On busy machines that took most of its budget.

Only 1.5% of six simulated nodes' messages left for the same peer as another within 0.6 ms. So sharing packets would gain little, and was not built.

## Eight trials

150 machines ran each once, for 12 s. Each run changed a rule for polls and a rule for waves, which mostly show in different columns. The median machine lost 7 to 10% of its time, and that alone moves a round by a tenth. So these only chose what to run again.
All but the first have the spacing of polls only from 160 ms, or none in the third. All but the first two have copies.

| Run | Fibre: medians | p99s | Messages a second | Round | Wait for values: fibre, cellular | Entries that miss: fibre, cellular |
|---|---|---|---|---|---|---|
| The first rules, with edits of fields | 78 / 652 | 188 / 1,097 | 794 | 477 | 18, 43 | 1.6%, 7% |
| Less spacing | 74 / 650 | 230 / 1,041 | 826 | 459 | 26, 56 | 1.4%, 9% |
| No spacing. Slow owners' signatures are checked while the seal is awaited | 79 / 624 | 180 / 1,182 | 896 | 436 | 31, 48 | 3.5%, 12% |
| Every poll gets the slow voters' report. Second bundles leave sooner, and the cut goes to slow voters last | 89 / 717 | 191 / 1,152 | 1,063 | 498 | 23, 30 | 1.3%, 7% |
| That report, but one hub a block. An earlier cut | 88 / 626 | 226 / 1,211 | 835 | 436 | 21, 35 | 6.8%, 21% |
| **One hub a block. Rows scattered by fours. The cutter waits for slow owners** | 74 / 582 | 167 / 903 | 704 | 410 | 16, 27 | 0.8%, 7% |
| Hubs leave more members out. Relays and fetches wait less | 80 / 661 | 235 / 1,239 | 856 | 461 | 15, 33 | 3.8%, 10% |
| No trials of hubs. Rows scattered one by one. Half the rest between rounds | 94 / 748 | 347 / 1,370 | 838 | 498 | 15, 25 | 1.9%, 10% |

Whatever added messages lost, and so did whatever hurried the wave: it made misses, which cost a whole round. Checking signatures ahead took 6 ms from the vote, too little for its code.

## In turn with 0.4.1

The sixth run's build then ran six times in turn with 0.4.1, for 15 s each. All 27 histories passed.

| Turn | 0.4.1: fibre | Pooled | Cellular | New: fibre | Pooled | Cellular |
|---|---|---|---|---|---|---|
| 1 | 255 / 1,165 | 480 / 1,363 | 996 / 2,126 | 233 / 1,202 | 559 / 1,453 | 735 / 1,588 |
| 2 | 263 / 1,274 | 625 / 1,559 | 947 / 2,078 | 179 / 928 | 377 / 1,074 | 613 / 1,357 |
| 3 | 232 / 1,302 | 477 / 1,413 | 612 / 1,832 | 193 / 1,030 | 336 / 1,119 | 541 / 1,281 |
| 4 | 211 / 1,057 | 305 / 1,116 | 706 / 1,737 | 175 / 914 | 433 / 1,096 | 1,313 / 2,057 |
| 5 | 228 / 1,290 | 514 / 1,394 | 766 / 1,877 | 186 / 907 | 525 / 1,231 | 997 / 1,758 |
| 6 | 237 / 1,294 | 575 / 1,467 | 593 / 1,873 | 204 / 1,038 | 522 / 1,319 | 638 / 1,484 |
| The median's ratio | | | | **0.81 / 0.76** | 0.96 / 0.84 | **0.93 / 0.82** |
| The aim | | | | 0.6 / 0.7 | | 0.6 / 0.6 |

**Both aims are missed.** The cellular and pooled figures keep the machines that lost up to 63% of their time, and those set their p99s. The cellular median went from 181 / 1,164 to 151 / 698, and misses there from 90% to 7%.

Thin sites failed 30 to 1,291 calls after the warm-up with 0.4.1, and 99 to 1,251 with the new build, which had over 1,000 in four runs against one. Nearly all of those were at one machine that lost two thirds of its time. We have not traced the difference.

**No region hung.** Every second turn was meant to hang one, but `turns --hang` had come to take hosts, and we gave it nodes. The trial at home showed that too, and we had not looked. The budget was then spent, so [that case](#a-region-hangs) is not from 600 real sites.

| What each part gains, in runs between those | Fibre: p99s | Messages a second | Wait for values: fibre, cellular |
|---|---|---|---|
| The first rules alone | 261 / 1,121, 249 / 1,233 | 838, 824 | 19 to 21, 40 to 47 |
| With one hub, copies, scattered rows and the cutter's wait | 205 / 1,015, 184 / 874 | 715, 700 | 11 to 15, 19 to 28 |
| Those with less spacing, as above | 190 / 979 | 726 | 11 to 23, 19 to 37 |

So the spacing of polls no longer matters once a scanner asks one hub, and it stays as it was.

| Slow sites side by side, one run each | Fibre | Cellular | Cellular entries that miss |
|---|---|---|---|
| 0.4.1 | 304 / 1,374 | 1,046 / 2,479 | 98% |
| New, with rows in the roster's order | 179 / 1,061 | 1,022 / 2,318 | 40% |
| New, with scattered rows | 199 / 1,026 | 630 / 1,275 | 9% |

## What was kept

| Rule | Where it differs from the trial |
|---|---|
| One hub a block, and trials only in a census, while slow voters are an eighth of the fleet | Only while under a tenth of the hubs fail, since liars can say that they are slow |
| A slow owner sends its row a copy of its entry as a datagram | Only one that signs early, so no thin link carries copies |
| Rows and blocks are scattered by fours under wire version 9 | |
| Not the cutter's wait for slow owners | Among 120 simulated voters on idle machines, it took the quick sites' median update from 141 to 169 ms, and cellular misses only from 15 to 11% |

That exact build has not run on 600 real sites. One hub has a cost where every link is lossy and no machine is busy: with 1% loss, those 120 sent 60 polls a second for 96, and their scans' p99 rose from 53 to 75 ms.

A region that is all slow still relays for itself.

## A region hangs

These are 600 simulated voters, for 6 s from the hang, with one seed each: `measure --mixed-fleet --wire-version 9 --start-speedup 8 --settle 2s --warm-up 6s --span 6s --kill-at 0s --kill-region 3 --hang`.
"Before" has the rules for slow voters and the edits switched off.

| | Fibre: medians | p99s | Cellular: p99s | Fibre entries that miss | Messages a second |
|---|---|---|---|---|---|
| Before | 238 / 902 | 772 / 1,410 | 928 / 1,670 | 62% | 704 |
| What was kept | 118 / 582 | 339 / 974 | 471 / 1,126 | 0.7% | 547 |

That is 0.44 / 0.69, where the aim is 0.45 / 0.7. The medians are 144 / 672 in the second half of the first second, and 132 / 549 after it.
The simulator had promised as much for the first draft, whose real acknowledgments then came to 1.18. So this needs the fleet.

## A fleet with no slow link

These are the median p99s of six seeds of `measure --fleet -n 160 --start-speedup 8 --settle 2s`. The new build has wire version 9, and all other changes since 0.4.1 too. No real even fleet has run it.

| | 0.4.1 | New | Ratio |
|---|---|---|---|
| Calm | 53.5 / 324 | 55.5 / 336 | 1.04 / 1.04 |
| `--lie mixed` | 88 / 560 | 92 / 574 | 1.05 / 1.03 |

That is just within the 1.05 allowed. We have not found which change costs it.

## The roofline

| Stage of a real round, mean ms | 0.4.1 | New | The network alone |
|---|---|---|---|
| The rest before the wave | 54 | 58 | 0 |
| From signing to the cut's arrival | 190 | 200 | 22, or 82 with cellular owners |
| Values | 30 | 16 | 0 |
| Vouch and seal | 102 | 88 | 22 |
| Vote, certificate and view | 105 | 97 | 22 |

An update's p99 is about 2.2 rounds, so the aim needs rounds of 400 ms, and the median takes 445. **The wave is the stage that misses it.** The cutter waits for the last rows, whose relays are on the machines that lose most time.
An earlier cut and shorter waits at the relays both lost, above. Next we would let the cutter hear two sources in each row, or have subscribers leave a source whose bundles are always late but whole.

A poll needs 35 ms of the network, and the median takes 81. It needs all eight blocks, so it meets the busiest of eight hubs' machines twice.

[The next runs](polls-on-uneven-machines.md) traced both.
