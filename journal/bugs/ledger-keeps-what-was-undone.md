# The ledger believed a list that could not follow from the last

**Found by** a model tester, by reading. The tests below then showed each case.

**How it showed.** None of these rows had a mark.

| Case | The row | The truth |
|---|---|---|
| A dead process's mark [was hidden](late-claims-are-hidden.md), and the ledger missed the next view | 600 kept | Nothing was granted |
| The fleet was restored while the ledger was away, and a forgotten bid came back | 1,000 claimed, 500 kept | 500 were claimed |
| An id was used again after such a restore, or in a disaster's gap | 500 claimed, 300 kept | Two bids, of 500 and 300 |

**Cause.** A set-back showed only in a slot's seq, which soon catches up. And a granted claim that left a list was taken to be merged, whether or not the list said so.

**Fix.** Each list is compared with the last. A period is `partial` if a decided bid has left it with no trace, or its id has another amount there. After an absence, that marks all of the site's periods, as do fewer turns or fewer lapses than before.
A bid that holds something again after it was given back whole is marked too, since it may be a new one.

**Tests.** `a_bid_whose_late_mark_was_hidden_unseen_is_not_called_sold`, `a_restore_that_the_ledger_has_missed_counts_no_bid_twice`, `a_restore_that_the_ledger_has_missed_hides_no_second_use_of_an_id`, `an_id_that_is_used_again_in_the_gap_of_a_disaster_is_marked`.

**Cost.** One pass over each list that has changed. A period that is dropped before the ledger's next view shows nothing of a hidden mark.
