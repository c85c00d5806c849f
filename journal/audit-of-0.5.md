# The audit of 0.5.0

**Problem.** The audit had no call at an archive, no total, no bid among liars and no wide slot. And several fixes of wrong answers had been tried only by their authors.
A model tester who wrote none of the product extended the audit, and tried to break each fix on real processes. The builds were of the development profile, on a machine with five to ten runnable threads a core.

## What the audit gained

| Run | Case | How it is judged |
|---|---|---|
| **history** | Three archives under kills, pauses, power cuts and lost indexes, with bids and totals | A kept view goes through every rule, as of the time that the archive gives it. The ledger is compared with the clients' books, row by row |
| **absent-archive** | One archive is away for 100 s, while light sites forget their sales | A row must be right, or say `partial` |
| **bids-among-liars** | Bids with a liar, new keys, retirements and blackouts | The rules on bids |
| **wide** | The fleet grows to 65,539 slots under load, with real sites on both sides of 16,384 and of 65,536 | Every rule |
| **main-slots** | Followers that are fed only the main slots, among lying feeders | Every rule |
| **starved** | Up to f voters run 2% of the time, among other faults | Every rule |
| **watches** | `curl` at each kind of site that is cut off | It must exit with an error |
| **rolling** | It now goes on to hold a bid and add a follower | The way back must be refused |

A total is one number, so it seemed that it could be checked only at rest. But sums are exact to 32 digits. So each of six slots writes into five digits of its own, and a total under load shows which values it added.

## What showed

| Find | Outcome |
|---|---|
| The new check of `--free-from` went by the claims of the upper third of the sites. With two of three sellers idle for three weeks, it took a period that the third still listed, and 1,200 of 1,000 were granted | Fixed: it goes by the highest claim. `idle_sites_hide_no_other_sites_sale` |
| The new rule for dropping periods waited for another site's grant. With its only neighbour dead, a home could bid for ten days, and then never again | Fixed: `a_site_sells_on_for_weeks_although_the_only_other_seller_has_stopped` |
| With the shelf of wire version 8 back, a give-back for a period on it got `dropped`. Its test from 0.4.1 had not come back with it | Fixed, and the test is back word for word |
| An archive that lags by more than a question's timeout names an open gap, and may find views in it afterwards. It lagged by 10 s at changes of a roster with 65,000 slots | The answer does carry its gap. The audit allows just that case |
| At a light site with a gap of 20 s, a claim that was answered `contested` counted until the site's next write | It keeps power unsold for one gap, and oversells nothing |
| An export of the ledger's rows has no word of the archive's gaps, which only the summary lists | Rows that a gap may have spoilt say `partial` or `undecided` |

Both wrong rules had passed their authors' searches, in which every site traded at the same time. Idle sites were the missing case.

## Wrong guesses of the audit's

- A grant that was answered is `undecided` in the ledger if its node dies within the next round, since the mark is a later write. The rule now holds only between faults.
- A power cut is made by shutting ext4 down, and an archive that still ran then called its segment damaged. It is now paused first, like its node.
- In **wide**, a list of the running sites stands for a whole view. A watch that outlasted a site's joining then looked like a view without that site's update, and is now judged as a part.

## The first record, on 7921356a

It ran beside CI and other work, with 9 to 16 runnable threads a core. **No run lost an update, showed a stale, mixed or forged view, or oversold.** But it is no clean pass, and `stall` means little on such a machine. So it needs repeating on a quiet one.

| Runs | Result |
|---|---|
| **lying-feeds**, **bids-among-liars**, **main-slots**, **absent-archive**, **crashes**, **terms**, **writers**, **polls**, **thin**, **starved**, **away**, **relays**, **firewalls**, **manual** | Held |
| **bids** | One bid at a light site timed out in a calm. Seed 1 held |
| **roles** | No rule was broken with seeds 0 and 1, but neither drew all its faults in the time, so there is no verdict. It held on e936945a |
| **history** | One `kept-other`: [an open gap that shrank](bugs/gap-outlasts-a-kept-view.md) |
| **history** with 16 voters, 8 followers, 3 light sites and an observer, of which four lie | Calls timed out at 9 sites in a calm, and [a contested claim still counted](bugs/contested-claim-still-counts.md). With no liars it held on 4e9c32e9 |
| **rolling** | Two calls timed out, one of them before any site had left 0.4.1. One did on e936945a, in the change that adds the follower. It held on three earlier commits |
| **wide** | Every rule on nodes held. Its archive did not: see below |

In **wide** the archive fell 14 s behind at the end, and reported that as an open gap. The 83 wrong rows of its ledger are for the last periods, in the samples that were read. The audit excuses a gap only where a row says `partial`, which no archive can say before the gap has ended, so that rule needs mending.
It also had six `kept-other`, and two rows that stayed `undecided` although every call was answered and the next crash came 9 s later. Changes of the roster came in between, which [put a mark off](bugs/mark-waits-for-a-steady-roster.md).
An earlier try of **wide** ended when `roster submit` kept timing out with 65,000 slots, at over 20 runnable threads a core.

The same seeds had run on e936945a ten minutes earlier, and 22 of 33 held. **polls**, **writers**, **thin**, **relays**, **starved**, **firewalls** and **away** then failed `stall` alone, and most of their errors said that the node had stood still for 28 to 65% of the time.
**terms** and **absent-archive** missed their cases, **history** had the same `kept-other`, and the tester spoilt **manual** by deleting its folder.
**power**, **followers**, **feeds**, **gateways**, **guests**, **joining**, **hidden**, **disasters**, **equivocators**, **echoes**, **host-lists** and five scripted cases held there, and were not run again. **upgrade** and the other scripted cases were not run.

**roles** also found a stall for good. A voter that was off for its demotion and some later changes never became a follower, in 15 of 20 starts. It is fixed, and then showed in none of 8: `a_voter_that_was_off_for_its_demotion_and_later_changes_becomes_a_follower`.

One voter of seven on 400 kbit/s also served in a half-upgraded fleet. It failed none of 136 calls as 0.4.1 among new voters, and 5 of 112 as a new voter among those of 0.4.1. With one release throughout it failed none. Each is one run.

## A second round

A model tester then tried what had had no independent test, on a machine with four to nine runnable threads a core.

| Added | Case |
|---|---|
| **admission** | Changes of 4,000 keys, and of the light sites' total, go in under power cuts and other faults, beside a lying gateway |
| **budgets** | Declared gaps, the total, 429s, and limits that are lowered below a saved value |
| **marks** | A follower, a light site and an observer boot with no disk, again and again, while two gateways withhold proofs |
| **horizons**, **early-words** | Horizons, calendars, a range's limit, and the check of `--free-from` |
| **waylaid** | A liar keeps calling a thin voter, and never feeds it |

| Find | Outcome |
|---|---|
| A guest probed its disk with a write that it did not sync. On a disk that takes writes and fails syncs, it took a liar's mark back at every boot, though no gateway lied | Fixed: `dying_disk_loses_a_mark` |
| Among voters of 0.4.1, a thin voter whose first two sponsors were silent asked the same two for good. One sponsor that doled a view out kept it for ever. 0.4.1 did neither | Fixed: `lying_sponsors.rs` has both cases |
| A gateway kept its debts when the light sites' total was raised. After a slip to 10 bytes a second, a site's updates timed out for as long as we waited, which was 25 s | Fixed, and now part of **budgets** |
| Two known issues were wrong answers, though only with a stolen key. The README listed a third, which takes two copies of a site | [Moved to the assumptions](assumptions.md#a-last-reading) |

These held: values in flight while their limit was lowered, 20 followers that all wrote large values and bids, and a dozen slips in an admission, each of which was refused by name.
So did 1,500 homes of `bench --homes` beside two lying gateways of seven, while the other voters were killed and paused. No call failed from 14 s after the pause.

### The audit's own faults

| Fault | Now |
|---|---|
| A ledger with an open gap was judged as if it had none | It is judged up to that gap, and in full once the gap has ended, which it must within 30 s |
| On a slow machine **roles** ran out of time before its cases | The last storm of every run goes on until all its faults have been drawn |
| `full` took 409 `stale_ticket` at an opening for wrong, though a concurrent stamp had passed it | It is allowed only on such an overlap |
| Seven lies were never told in `full`, which failed for that | Five get a pool, a hand-over, a proof or a thin link. `flatten` and `scrawl` still find no occasion |
| In **marks**, the gateways at first withheld nothing | The run needs told lies |

A first try at a hand-over's lies moved a voter while f liars were silent. `submit` kept failing, as it must with f+1 voters absent, so those scenarios have one liar fewer.

`python3 -m audit full --previous` had not run on this release. On the release build of 5edd57a4, 236 of its 244 scenarios passed, and the other eight are the two faults above.

## The final record

It ran twice, with seed 0: on the release build of 83b679ef, and on a development build of 1e34c3d7, which has two later fixes. **No run lost an update, showed a stale, mixed or forged view, or oversold.** But three did not pass.

The machine was not quiet. The first pass ran beside the simulator's tests at the lowest priority, with up to 20 runnable threads a core. The second ran beside other scenarios, and we let it fill all cores by mistake.

| Runs | 83b679ef | 1e34c3d7 |
|---|---|---|
| The 54 runs and scripted cases of `audit.mixed`, with **rolling** from 0.4.1, **upgrade**, **wide** and all runs of followers | 53 held | All held |
| **history** with 16 voters, 8 followers, 3 light sites and an observer, of which four lie | `stall` | `stall` |
| `audit full --previous --same-wire` | 43 of the 44 that fitted in the time passed, of 244 | Not run |

**hour** was not run. The second pass checked 570,000 answers.

| Failure | What the record shows |
|---|---|
| **relays** on 83b679ef: `holder` | A claim was refused at the very end of its timeout, and counted for at least 0.8 s more. That is [a known issue](bugs/contested-claim-still-counts.md), and oversells nothing |
| **history** among liars: `stall`, in both passes | Claims timed out at two sites in a calm. The median update took 1.5 and 2 s there, and a node said that it had stood still for 28% of the time. A third run, begun on an idle machine to tell load from liars, held |
| 16 nodes with slow links, in `full`: `shape` | One sound update got 409 `stale_ticket`. That node's log shows that it had voided its early tickets after starts on an empty or old disk, as the manual says that it may. The audit does not allow for that. We did not match the times |

[The old finds](old-finds-on-0.5.md#the-final-pass) also showed one regression, which is open: [a reservation that was given back can be granted again](bugs/given-back-id-is-forgotten.md), 200 periods later.
