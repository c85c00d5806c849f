# The archive

## The problem

A regulator asks what the whole fleet looked like when a site sold, and finance asks what each pool sold yesterday. A model tester could answer neither with release 0.4.1.
Saving `scan --proof` five times a second took 102 GB a day, and caught the sale's round in 17 of 30 tries. Adding up `limit - free` gave 111,200 for a day that had sold 9,888, since a dropped period counts in full.

## Where the views come from

| Option | Why not, or why |
|---|---|
| Scan with proofs | It misses rounds, and each scan costs the fleet a poll |
| Add `proof=true` to the watch | A proof lists every site's claims, so each view would repeat up to 5 MB. The archive would also have to know what each kind of cell means |
| A mode of the node, with no HTTP | A full disk or a slow query would then hurt a node. It could not run on another machine |
| **A watch that sends changed cells** (`cells=true`) | A cell is a number, a seq and a body. The reader rebuilds the view, and the certificate's hash says whether that is right |

Answers are made by the node's own encoder, so a change to proofs or marks reaches the archive with no second edit.

## Times and gaps

`verify` refuses any key that nobody signed, so a view's time is a header and not a field. Times rise strictly, which lets a time name a view, although a round can have several.

To a watch, a node that is cut off looks like a quiet fleet for 10 s. So after 750 ms with no view the archive scans one slot, and compares the id. A span with neither for 3 s is a gap.
It keeps the last view of each second of the clock, and not the first, so that a question about a whole second gets the newest view that was seen by then.

At first a view was dated when it was read. A plot showed a step just after a pause of the archive: a view had waited 4 s in the connection, and stood at the gap's end. A model tester found the worse case, in which syncs of 40 ms made the archive fall 9 s behind with no gap at all.
The node now says when it sent each view. The archive takes the wait off the date, and connects again once it is 3 s behind. Views that wait for the disk share one sync. In one run of that case, it then kept up, with no gap, and 134 of 134 ledger rows were whole, where 38 of 133 had been.

Age leaves gaps out. Otherwise one boot with a clock in 2099 would delete the whole history.

## Size

The aim was 20 GB a day for a view a second, or 385 bytes a value. Between two such views, 88% of a value's 101 readings change.
A record has pages of 16 slots, each compressed by zstd against the same cells' earlier bodies. A key record, which builds on nothing, comes when its followers hold 16 times its bytes.

These are from 68 views on a busy machine, without the index. Each row changes one thing from level 3, 16 slots and a key in 17.

| Choice | GB a day | Median read, ms | One slot in 68 views, ms |
|---|---|---|---|
| **That** | 22.6 | 24 | 12 |
| A page for each slot | 28.5 | 54 | 6 |
| 4 slots | 25.0 | 31 | 7 |
| 64 slots | 24.8 | 25 | 32 |
| One page | 22.9 | 20 | 373 |
| Only key records | 24.0 | 6 | 12 |
| Level 1, 6 or 9 | 23.1, 24.8, 20.3 | 21, 29, 24 | 12 |
| Level 15 | 13.5 | 14 | 9 |

We had guessed that the earlier body would matter most. At a view a second it saves 6%, since a neighbour's field names serve as well. It pays when views are closer: with three updates between them, it saves 60%.
What matters is the parser. The quick ones take the longest match, which runs into the digits at a new offset each time, and a higher level can be worse. The optimal one keeps to one offset.

| zstd on a Python copy of the telemetry | Bytes a value, 20 updates apart | 3 apart | Processor ms a view |
|---|---|---|---|
| Level 3 | 438 | 171 | 9 |
| Level 9 | 401 | 157 | 32 |
| Level 12 | 343 | 138 | 191 |
| Level 13 | 450 | 170 | 143 |
| **Level 14** | 289 | 122 | 212 |
| The best of 16 settings of `dfast`, `greedy` and `lazy` | 422 | 156 | 20 |

So a record gets level 14 if that takes at most a third of the time since the last, and otherwise level 3. With a sale in each of 6.5 rounds a second, 171 bytes a value would make 58 GB a day. With its key records the benchmark then measured 125 KB a view, which makes 70.
A codec that splits digits from text might match level 14 at the speed of level 3. We did not write one, since it would suit only this kind of value.

The index is redb, and holds nothing that the segments lack, but for the ends of quiet spans and what expired views told the ledger. We tried no other store.

### A real hour

Until then every figure came from views that a benchmark had made. 600 sites at the full rates fill a 32-core machine, so the hour had four voters and 596 light sites, each a process with its own key. Each wrote every 16th reading, which changes a slot as much between two views a second apart.
It took 2.7 cores, beside other work that kept the load average above 200. All 2,667,353 updates were saved, of 2,700,000 that were due. It wrote 601 MB.

- 14.4 GB a day is below the benchmark's 15.8, although sales added views. The gaps took 2% of the hour, and slow spells made some views share a second's changes.
- A sale's extra view was cheap, since few slots change in a round at this rate. So this run says nothing of the 58 GB above.
- We had expected most sales to have their very view, and 37% did. A grant's view can be later than the one in which its claim first showed, and a starved observer skips views. We did not tell the two apart.

With views a second apart, the benchmark's median answer took 17 to 22 ms among 3,600 views, and 17 to 20 among 7.4 times as many.

### A second hour

In the first, two views a second apart differed by 16 or 32 readings, and not by 20. Now each site writes every 20th, early in each second of the clock, and a voter sold every 10 s. The load average was again above 200.

| | First hour | Second |
|---|---|---|
| Views, and MB with the index | 4,425, 601 | 4,286, 595 |
| Gaps | 21 | 0 |
| Sales with their very view | 445 of 1,219 | 356 of 358 |
| A view with its proof: median and slowest, ms | 38, 84 | 32, 62 |

That makes 14.3 GB a day, which is **too low for the full rates**. We counted the kept values of 60 slots, and they had 3,048 on average, and not 3,600: on the crowded machine a write often slipped into the next second. The first hour was not checked for that.
In proportion, 3,600 values make 16.9 GB. That errs high, since values that are further apart differ more. The benchmark, whose views differ by exactly 20 readings, gives 15.8.
A sale added two views. At the full rates those would differ in every slot, and be packed quickly like the next, so we reckon 320 KB a sale, or 3 GB a day at this pace.

Filling 43,200 views at level 14 did not end in 16 minutes on 32 cores, with its build. So the larger archives of the manual's timings are packed at level 3, which reads more slowly and takes half as much room again.

## Large rosters

In the audit, an archive of 65,000 slots fell 10 to 14 s behind at changes of the roster. We guessed that it was the roster's history, which the node sends whole and the archive replays and saves.
A profile put 80% into reading claims, for every view: a tree with a node for each slot, built twice. The changes only added views. Claims are now kept only for slots that list any, which also serves each node's calls on pools.

| 65,005 slots, of which one is written, on a crowded machine | Before | After |
|---|---|---|
| Cores, with no change of the roster | 0.41 | 0.07 |
| The wait for the present view, in nine questions after three changes | 1.0 to 17.3 s, median 11.1 | 0.1 to 1.1 s |

That is one run each, in the development profile. A third of what was left went into hashing each view afresh, so a view is now built from the one before. We did not measure that by itself.

## The ledger

A give-back overwrites a claim's amount, so what was claimed shows only in an earlier view. If the node skipped all of those, nothing can bring it back, and the row says `partial`. In a model tester's run on a loaded machine, where each give-back followed its grant at once, that hit about a third of the rows of seven claims each. With a pause of up to 150 ms between them, it hit none of 450 rows of one claim.
A claim that kept its first amount would end that.

A bid that its site had forgotten altogether left no row to mark, so the ledger was too low and did not say so.

| Option | Result |
|---|---|
| Mark every period after a gap | One restart of the archive would mark all history, and a view that the node skips is no gap |
| The list counts what it has forgotten | The ledger learns that it has missed something, but not in which periods |
| Keep each period's total of give-backs | That is the room which forgetting is to free |
| **The list numbers its changes, and has up to six ranges of periods, each with the last change that it has forgotten there** | Chosen. About 50 bytes, which shrink to 15 if a bid needs them |

An archive that has seen a later change than any of those marks nothing. Old ranges are joined, so in a test of 5,000 changes an absence marked at most 40 times its own periods. The ranges name no pool, so all of that site's pools are marked.
