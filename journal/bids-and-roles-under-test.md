# Bids, roles and pages under test

**Problem.** Bids, changes of role and paged views were new, and two fixes of wrong answers had only been read. A model tester who wrote none of them tried to break them on real processes, with debug builds on a crowded machine.

## What held

| Case | Result |
|---|---|
| Light sites and followers sign values wrongly, and f voters check no signature, with restarts and changes of the roster | None of 198 such values was shown or acknowledged, under either wire version. With a quorum of such voters all were, so the case was reached |
| Bids under crashes, power cuts, lost disks, liars, new keys and disasters | Nothing was oversold, held by half or stranded. It is now the audit's **bids** |
| 40 contests of 2 to 10 rivals, for one range or for overlapping ones | Each had a winner, and no loser would have fitted |
| 13 edits of a saved grant or give-back | `verify` refused each |
| 45 s of trading with kills and lost disks, beside an archive | All 5,447 rows of the ledger agreed with the clients' books |
| Promotions and demotions under faults, with whole folders restored from before them | No rule broken. It is now **roles** |
| Followers among voters and followers that lie in the feed | No rule broken. It is now **lying-feeds** |
| A fleet of 0.4.1 grows from 15 slots to 1,025 with half of its voters upgraded, and then takes version 9 | Every scan was right, and all 295 proofs and receipts verified. So did those of version 8 with 0.4.1 |

## What showed

| Find | Outcome |
|---|---|
| A pool that was closed, and raised from a later period, reopened the earlier periods that had a limit of their own | Fixed: `a_limit_for_a_range_reopens_no_period_that_was_closed_since` |
| A calendar could be given another length. An hour that was sold then had a new number, and was free | The kernel refuses that: `a_calendar_keeps_its_length_but_may_sell_further_ahead` |
| Under wire version 8, a full list dropped open days and months before past quarters of an hour, which 0.4.1 did not | Fixed. The unit tests of that had gone with the old list, and it showed only when their cases were run at real nodes |
| The fleet could go back to version 8 while sites held bids | `roster version` now refuses, and names them |
| A guest loses a mark once its folder is mended | [An assumption](bugs/guest-takes-mark-back.md#a-folder-that-is-mended) |

## Every weakening

All 328 lines of `scripts/weaken` were run on d05d5ef3, in two halves side by side. That took about 70 minutes with three threads each. Tests caught 327.
The other, `odd-seqs`, no longer changed anything, since its rule had moved to `Roster::allows`. It now weakens that, and is caught. A line can thus go dead while its text still matches, and only a whole run shows it.
