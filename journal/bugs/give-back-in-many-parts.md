# A give-back by id missed a reservation, showed legs that were never granted, or was refused and took effect

**Found by** a model tester.

**How it showed.** It was answered `kept` 0, and a reservation that had come before it was then granted. Another had `kept` 0 with `legs` of 600. At a full list, one got 409 `dropped` and freed the open periods all the same. Closing one period cancelled an undecided reservation for the next. Give-backs of one bid at 20 a second timed out.

**Cause.** The server picked the reservations from a scan, which is older than the desk, and made one request for each. Room for one could drop the period of the next. `kept` was the desk's and `legs` the view's. All calls for one bid shared one wait, which each give-back began again.

**Fix.** A give-back is one request. The desk picks what its id stands for, lowers all of it on a copy of the list, and takes that copy only if it fits. Each waits for its own write, and its whole answer is from one view.

**Test.** `a_give_back_by_id_cancels_a_reservation_that_waits_or_is_yet_to_come`, `a_give_back_shows_nothing_of_a_reservation_that_is_being_withdrawn`, `a_give_back_of_many_reservations_at_a_full_list_has_all_of_its_effect`, `closing_a_period_cancels_no_reservation_for_another`, `a_give_back_waits_for_no_later_one`.

**Cost.** A give-back that names no periods and finds nothing now stops later reservations with its id, as it did bids.
