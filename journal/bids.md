# Bids

**Problem.** A model tester could not run a day-ahead market on 0.4.1. A site listed one item for each period, at 18 bytes, and dropped the lowest periods when its room was full.
Two homes that each bid 3 kW for tomorrow closed a 1,000 kW line for 35 periods. Of two rivals for one day, nobody won in 10 tries of 10. After a crash a program could not find its ids.

**What stays.** Rule C2: save the claim, then grant it on a view that shows it and has room. A bid has one stage for all its periods, so the argument is the old one, applied to each period.

## One model, two encodings

| Option | Result |
|---|---|
| Keep the pages, and add bids beside them | Every rule of the desk would stand twice |
| Fold a bid into per-period sums, with ids in a side table | A give-back and a repeat need the bid's own amounts anyway |
| **A reservation is a bid whose name has a place** | Chosen. The desk, the tally and the queue know only bids. The list of version 8 is one more encoding of them |

That removed the shelf, which set periods aside for undecided claims. But under version 8, a claim that fitted its pool and then lost or was cancelled pushed a period off a full list, so a smaller shelf is back for that encoding. It keeps no spare room: a node that stops with such a claim undecided has dropped what a grant would have.
An amount is a varint, and a run of equal ones takes four bytes. Packing bits would save a third on amounts below 1,024, and the stated capacities do not need it. Reservations that share an id and follow each other take three bytes each.
An undecided bid has its age in two bytes and not its round in eight, so no change of stage makes a list longer.

## When is a period over?

No node has a clock that it may trust, and a site that sells only the next period makes the very calls of one that sells two days ahead.

| Option | Result |
|---|---|
| Drop 200 periods behind each grant, at once | One bid with a slip in its period would drop everything. Kept only for reservations, where 0.4.1 documents it |
| Drop 200 behind the new bid, only when room is needed | Built first. A model tester then dropped 80 of today's periods with one far bid at a nearly full home |
| Never drop | A home is refused for good after five days |
| Guess that periods are quarters of an hour since 1970 | Right for most fleets, and silently wrong for the rest |
| Drop 200 behind both the new bid and an earlier grant | Built next. Two far bids in a row still did it |
| Another site's grant must be 200 past it too, if there is any | It also protected a site that bids a week ahead, day by day. But a model tester showed that one dead neighbour then stops a home's bids for good, from the tenth day |
| **The site's grants must lead there with no hole of 200, or another site's must be past it** | Chosen. Only a clock could tell bids for ever later days from the passing of those days, so such a market needs a calendar |

A bid first left only whole. A home with one bid for a month then could not list its daily bids, whose past stayed as merged amounts under the long one. Now a period leaves all bids at once.

**Reservations that are never given back** fill any list: a home holds fewer than 200 with long ids. Refusing would stop a program that 0.4.1 serves for ever. So a reservation may merge those of lower periods. The amounts stay exact and the line is not blocked, but those ids are gone.

## Calendars, and the end of a doubt

Too early a `--free-from` oversells. To end a doubt by itself, a pool needs a bound on the periods that were granted before the change, which must hold whatever f clocks say.

| Option | Result |
|---|---|
| Each site grants up to its own clock plus `ahead`, and the operator's clock ends the doubt | A site whose clock is fast grants past that end. A disaster or a thief then frees the period |
| A quorum's time: voters write their clocks to their cells, and a view's time is the (f+1)th highest | Not built. Every voter would write in each period of an idle fleet, and each light site's bid would fetch all voters' cells. A disaster loses the last time together with the claims, and no roster knows when its change took force |
| **A horizon that the operator signs** | Chosen. It is in the roster, so a receipt checks it and a restart keeps it. It costs a signed change now and then, and a forgotten one stops sales |

So the two are separate flags. The calendar only refuses and drops, by each site's own clock, which cannot oversell.

### Pools with no horizon

At first an old pool could not get one, since that is the operator's word that nothing later has been sold. But it is the last such word, and can be given before any theft, while the lists still show every sale.

| Option for a `--free-from` | Result |
|---|---|
| Refuse only one far below the sales | That was 0.4.1. A slip of a few periods passed |
| Always refuse it, unless a flag overrules that | Every true word would need the flag, which also turns off the check for slips |
| Refuse one that is not past every listed claim | A thief's site may have been the first to sell tomorrow |
| **It must be as far past the latest claim as the pool has periods on sale** | Chosen. A refusal names a period that will do, at the cost of up to two more days in doubt |

We first left out claims that were far from a third of the sellers', so that no liar could hold up a word. A model tester then oversold with sites that had long stopped selling, as with 0.4.1's first check. Now the highest claim counts, and a liar's wild one costs the operator the flag. What is left needs a thief or a disaster, a wrong word, and either the flag or a market in which nobody else has sold for two days.

## The queue

A plan over all periods of all undecided bids would let one liar's 16,384 periods cost every site a tally for each. A site plans only for the periods of its own bid.
Two sites can then disagree on a third bid that is held up elsewhere. That costs a wait until it is refused. In 200 random contests of up to 29 sites, every call ended and no refused bid fitted in what was left.

## Going back to version 8

The new list begins `ff fe 01`, which 0.4.1 reads as more books than fit, so it counts the site at its full rating. A site writes the old list again once that loses no bid, and `roster version 8` refuses until then unless it is told to go on.
Merging bids into the old list would have lost their ids.

## Figures

`scripts/bench/bids target/release 100 --duration 15` ran three times on an idle machine with 32 cores. Each run has the main job with no bids, and then a new cluster in which each site holds two days on four lines.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One reservation, median in ms | 39.5 | 38.4 | 36.0 |
| A day on two lines | 43.0 | 42.0 | 41.1 |
| Races that just one rival won | 20 of 20 | 20 of 20 | 20 of 20 |
| Sent by a node, Mbit/s: none, held | 22.4, 22.4 | 22.6, 22.7 | 22.6, 22.5 |
| Its disk writes, KB/s | 273, 271 | 277, 276 | 275, 272 |
| Acknowledgment p99, ms | 145, 170 | 138, 140 | 137, 141 |
| Scan p99, ms | 15.3, 20.5 | 15.1, 14.9 | 12.8, 15.4 |

The scans' p99 was 1.34, 0.99 and 1.20 times as long with bids held, and its medians differ by 2%. The first run waited most for its host. Three runs cannot tell that from noise, and the case with bids always came second.

Three more runs, with thin LTO and the lists that say what they have forgotten:

| | Run 4 | Run 5 | Run 6 |
|---|---|---|---|
| One reservation, and a day on two lines | 37.8, 41.1 | 35.2, 39.5 | 41.5, 44.3 |
| Races that just one rival won | 20 of 20 | 20 of 20 | 20 of 20 |
| Sent by a node, Mbit/s: none, held | 21.5, 22.3 | 22.4, 22.6 | 22.6, 21.3 |
| Its disk writes, KB/s | 263, 269 | 274, 272 | 274, 258 |
| Acknowledgment p99, ms | 177, 154 | 154, 144 | 139, 193 |
| Scan p99, ms | 21.3, 18.6 | 18.8, 16.8 | 14.9, 22.2 |

Over all six, the median ratio is 1.02 for acknowledgments and 1.10 for scans. The slower half of a run also sent less, whichever it was, which points to the machine. That does not prove the aim of 1.1 for scans.

So the script now runs none, held, held, none. Three runs of that, with thin LTO, gave six pairs of neighbours:

| None, held | 1 | 2 | 3 | 4 | 5 | 6 | Ratio of medians |
|---|---|---|---|---|---|---|---|
| Scan p99, ms | 16.0, 15.6 | 16.7, 17.5 | 19.6, 18.4 | 15.7, 17.6 | 17.5, 18.6 | 16.7, 18.0 | 1.07 |
| Acknowledgment p99, ms | 139, 137 | 136, 139 | 150, 143 | 138, 139 | 142, 143 | 140, 141 | 1.01 |
| Sent by a node, Mbit/s | 22.5, 22.7 | 22.6, 22.8 | 22.4, 22.7 | 22.5, 22.8 | 22.5, 22.7 | 22.5, 22.8 | 1.01 |
| Its disk writes, KB/s | 275, 273 | 275, 274 | 273, 273 | 275, 275 | 276, 275 | 273, 274 | 1.00 |

No call failed. The scans' ratio is 0.94 to 1.12 in single pairs, and 1.03 by the means. So the aim holds at the median, and one pair of six is past it.

On 0.4.1 a day took 192 calls and 19.5 MB of receipts. Its one receipt is now 253 KB, nearly all of it the other sites' lists.

### Three days by the manual

`scripts/bench/market.py` makes only the manual's calls, at 7 voters and 93 followers on four lines with a calendar and a horizon. Periods last 2 s. Each site bids for tomorrow, revises that three times, and closes today's periods as they come.
In one run of a debug build on a crowded machine, 878 grants and 334 refusals blocked no period. At each of 36 checks, what was taken equalled the sites' own books, and so did every row of an archive's ledger at the end.
The first run failed on a true refusal for a site's rating, which the script had not allowed for.

With clocks that were 10 hours, and 400 days each way, off at three of four real nodes, bids were refused and nothing was oversold, also after a new key and after a restart: `test_wrong_clocks_refuse_bids_and_oversell_nothing`.

## Wrong at first

- What stayed of an unsure bid after a give-back was listed as `kept`, although it may never have been granted. A model tester found that by reading. The list now says which it was.
- A limit for a range came back when a closed pool was raised again from a later period, which could sell a period twice. A model tester found it within ten minutes.
- The guesses at the units of other pools' periods went too, with their tests. A model tester showed that a full list of version 8 then dropped open periods which 0.4.1 keeps, so both are back.
- The search reported an oversale under a raised limit for one period. Its check took the limit of the caller that heard last, and the promise is that of the latest grant.
