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
