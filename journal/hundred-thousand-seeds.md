# A hundred thousand seeds

**Question.** Do 100,000 seeds with followers, liars, changes of the roster and blackouts pass? Only 716 had been run, and about one seed in 500 of the other kinds was known to be late.
Each takes 2 s of a core, so all take 55 core-hours, which one busy machine of 32 cores cannot give. We therefore borrow machines twice: for a part of them, to find failures while they can be fixed, and for all on the final code.

**Answer.** No: 99,972 pass, and [28 stall](#all-of-them). None gave a wrong answer or lost an update.

## The first sweep

The code of 5edd57a4 ran in the dev profile on 40 machines of 8 cores, for seven minutes. Each kind began at seed 0, under wire version 9 unless it switches. The slower machines left out some of their last seeds.

| Kind | Seeds | Failed |
|---|---|---|
| `--followers --feed-lies` | 29,160 | 20 |
| The same with `--homes` | 2,960 | 3 |
| `--followers` | 3,800 | 1 |
| `--guests` | 7,750 | 2 |
| `--mixed` | 7,750 | 39 |
| Plain, with up to 40 members | 14,473 | 2 |
| `--changes` | 4,000 | 6 |
| `--rivals`, `--mutants`, `--changes --switches` | 2,900, 2,850, 2,850 | None |

**None gave a wrong answer or lost an update.** Thirteen failed as `forgery`, by a fault of the check.

| Cause | Seeds | State |
|---|---|---|
| A voter with an empty disk took its own late value for another's, and finished its take with an empty list of claims, as R24 says. No client had asked for that entry | 13, such as `--mixed` 54 | The check allows that one entry, and only to a node that was displaced |
| A new voter [could not muster](bugs/hand-over-of-takes-alone.md#that-fix-stopped-a-muster), so the fleet stopped for good | 6 `--changes`, and 15770 | Fixed |
| A gateway put its guests' polls to the voters only while its hub had room, and a liar's polls kept that full | 2585, 4653, 6529, 8437 and others with `flood-more`, all with the least caps | Fixed: guests' questions have places of their own |
| A feeder counted tags that it had never sent, since a later report had replaced them. It then answered each repeat of the poll with the first report alone, for ever | `--mixed` 123, 1138, 1649, 1667 and 4350, in each of which a guest could reach few voters | Fixed: a repeat after an answer begins the count afresh |
| A take that lands late never counted, and voters that return missed the open cut | Six `--mixed`, such as 377 and 3092 | [Fixed](bugs/late-mixed-seeds.md#under-wire-version-9) |
| A call is late after a return or a start | 16 `--mixed` | [Open](bugs/late-mixed-seeds.md#under-wire-version-9) |
| Voters that a bare quorum needs on a late link answer two questions a second from each hub. A flooding follower makes its gateway ask 100, so a correct guest's is hardly ever among those | 14148, and by its outline 10584. Both have delays of up to 1 s to the end | Open |
| With the least caps a hub keeps two questions. With such delays, and 20 guests or more, nearly all are pushed out before a bare quorum has answered. We infer that from the plans and the guests' repeats | 11901, 12373, 13185, 17197, 23097 and others, all with 14 voters or more. A node keeps 256 | Open |
| Three near voters end a round every 30 ms. The fourth is 110 ms away, fetches each view, and never votes. Its calls finish | 20401, with the least caps | Open |
| A voter that is 300 ms away has left the rounds, and goes on taking the feed for over 150 s. Its calls finish | `--mixed` 5079. In 6271, liars are there too, and we did not read it | Open |

**A wrong guess.** For 14148 we first blamed a gateway's cap on the heights that voters have stated. A poll that is repeated while rounds go on can fill it with two voters' old heights, and no third then counts.
That is so, and it is fixed, but the seed failed as before.

## All of them

`stillframe-sim run 0 100000 --followers --feed-lies` ran at 83b679ef, in the dev profile and in parts, on 90 machines of 8 cores. The last eight seeds ran on one core here. It took 100 core-hours, since those machines were slower than the first.
Each of the 28 failures is a call that had not finished 60 s after the healing. Only the first was fixed afterwards, and the sweep was not repeated. 56845 and 66052 are expected failures.

| Cause | Seeds | How we know |
|---|---|---|
| **The whole fleet stops.** After a blackout, two liars alone hold the best certificate, and withhold its view. A needed voter asks only those two for a view, though five correct ones have the round before. `Job::pick` turns to others once all holders are tried, but only on an even try. With an even number of holders, that moment then always falls on an odd one. Only fleets with no relays are open to this | 44851 | It asked the two 53 times in 52 s, and three others once each |
| A follower's two voters both drop its entries and its calls for a round, but answer its polls, and no other site writes. No view comes, so no entry counts as passed over. Each repeat strikes the gateway out, but we think that the answer to the repeat's poll takes a strike back before the follower looks | 56845 | It kept both liars, and dialled no one |
| A flooding follower crowds out other guests' questions, as above | 10584, 41139, 66052 | In 66052, 3,366 of the polls in 6 s of questions were one follower's. All three have such a follower, and delays of up to 1 s |
| The least caps and those delays, as above | 8497, 11901, 12373, 13185, 16961, 17197, 23097, 33073, 33877, 35601, 39257, 45141, 49149, 51073, 57309, 66449, 70493, 71753, 72081, 80985, 94653, 97053, 98773 | Only by their plans. 71753 and 72081 have 10 and 11 voters, and a flooding follower too |

So five do not rest on the least caps: the first five, although 56845 has them.
For the first, a fetch now asks someone else at the latest when it comes to the end of the holders for the third time: `a_fetch_gets_past_an_even_number_of_lying_holders`. A draw would have changed the course of every long fetch, and promised no bound.
For the second, failed repeats should count with the entries that were passed over, which no poll makes up for. That has not been tried.

On the same code, all of 3,260 `--changes` seeds pass. Of 3,510 `--mixed` seeds, 7, 271, 673, 1389, 1806, 3255 and 3385 [are late](bugs/late-mixed-seeds.md#under-wire-version-9). We did not read 271 and 1806.

## Older seeds

Three late seeds had been left untraced, and passed on later code. We built the commits that had recorded them, c90e1999 and cafb2dbb, and replayed them there.

| Seed | Voters asked hundreds of times for | The site had signed |
|---|---|---|
| `--guests` 200141 | Slot 24 at a seq that ends in 228 | A take at 227 |
| `--followers` 200093 | Slot 23 at one that ends in 274 | A take at 273 |
| `--followers` 1472 | Slot 18 at 62 | A take at 61 |

So all three are [the misnamed take](bugs/cut-misnames-a-light-take.md), which a6608802 fixed. Each stand-in cut the same take again, and rounds took 2.6 to 4.5 s.
We had blamed the least caps, which two of them had by chance. No seed of these kinds was late in the first sweep.

## Weakened rules

`scripts/weaken` last ran whole at d05d5ef3. At 5edd57a4, 125 of its 354 lines were new or changed, or lay in a function that had changed since. We ran 112 of those, and the tests caught each.
We skipped the script's first pass, which sees each test pass unweakened, since the suite runs those tests.
The other 13 need real processes or the simulator's larger scripts, and did not run: `believe-a-first-log-twice`, `hide-a-copy`, `unsaved-mark-shows`, `believe-an-earlier-rosters-log`, `empty-half-of-a-pair`, `move-beside-a-stranded-site`, `join-only-on-a-certificate`, `trust-a-small-view`, `needed-voter-keeps-quiet`, `repeats-fill-a-thin-link`, `restart-frees-a-sale`, `promoted-site-trusts-its-first-log`, `giving-way-costs-a-turn`.
