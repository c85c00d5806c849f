# The fixes of selling and of the archive, checked

These runs shared 32 cores with 300 to 600 runnable threads, so they say nothing of speed.

## The testers' loads, with full lists

Each load ran in a copy whose checker follows the rules that have changed since 0.5.0. Ids had 150 bytes, so that lists were full.

| Rule | The copy |
|---|---|
| A give-back leaves periods that are over | Allows that, and demands it of a grant |
| An answer that is `partial` | May leave out past periods, and no open one unless its site's clock is wrong |
| A period that is over has nothing free, and a replaced key's value is `unwritten` | Demands both |
| A give-back can come between a mark and its answer | Lets the rest be listed as `kept` |
| The excuses for forgotten ids, withdrawn reservations, reused ids, late give-backs and repeats that get `over` | Are gone. A site that has lost its folder may still count for a forgotten id, but any such grant is reported |

A second model reader found four places in which the copies excused too much. Those were tightened before the last ten runs of the first load, and during the runs of the second.

| Load | New seeds | Result |
|---|---|---|
| Every request under faults | 10 | **8 hold.** In the other two, one and two calls timed out after the faults had ended. None had a wrong answer. About 170,000 requests and 6,600 grants |
| Bids under faults | 10 | **None holds.** Nine failed only on [merged reservations](bugs/full-list-forgets.md#refusing-instead) in the pool with no calendar, which is a known issue. One ran out of time. Nothing was oversold in 8,254 grants |
| Archives under faults, and their folder under abuse | 3 each | All hold, before the fixes below |

Earlier runs of the first load found [a refused claim in a ledger](bugs/refused-claim-stays-undecided.md) and [a repeat that got `over`](bugs/dropped-grant-is-called-over.md). One also met a present period that was merged in a pool with no calendar.

## Tests that had not been seen to fail

| Test | What was undone | Result |
|---|---|---|
| `a_give_back_of_many_reservations_at_a_full_list_has_all_of_its_effect` | The room that is kept for give-backs, and the sparing of the past | Fails. It still passes if only the reservations are lowered one by one, since that room is enough |
| `a_pools_use_covers_all_that_is_on_sale` | The use was cut off after 1,024 periods | Fails |
| `an_account_does_not_grow_with_the_revisions_of_a_bid` | An account kept 2,048 lines | Fails now. Its bound had been that very constant, and is now a number |
| The three tests of [the archive's page](bugs/archive-page-overstates.md) | They ran on 0.5.0, in Chromium | All fail, and pass on this release |

After [the wait for late claims](bugs/late-claims-are-hidden.md), two searches of takes needed three more rounds to reach their second grant. Six weakenings of those rules were run, and are still caught.

## The audit

It now has full lists and ledgers across new keys (**full-lists**), lists during give-backs (`bid-ungranted`), and proofs in half of the bare scans of **main-slots**. On 0.5.0, **full-lists** fails on `bid-ungranted`.
Here it held once, and three times broke no rule but did not count its lists as full. **main-slots** held once, and once failed on `stall`. **bids** held.

## What was not done

- The main job did not run again. [Its last runs](fixes-after-0.5.md#the-main-job) passed.
- A ledger's rows opened the table of proofs once each, which 0.5.0 did not. They now open it once a batch. That was found by reading, and the gain was not measured.
- No tester has tried the last fixes of [a withdrawn mark's row](bugs/refused-bid-keeps-its-mark.md), [a slow disk's ids](bugs/hung-disk-stops-selling.md) and [overlapping filters](bugs/mqtt-drop-behind-retained-copies.md). The scripts that found them hold.
