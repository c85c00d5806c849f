# The way back forgot given-back and cancelled ids

**Found by** a model tester. 0.5.0 has it too.

**How it showed.** After `roster version 8` and `9`, the repeat of a bid that had been given back was granted as a new claim, and so was a cancelled reservation.

**Cause.** A list of wire version 8 has no place for those ids, and only [a full list](full-list-forgets-ids.md) noted the ids that it gave up.

**Fix.** The way back notes them too.

**Test.** `the_way_back_forgets_no_id_that_was_given_back`.
