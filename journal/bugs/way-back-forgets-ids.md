# A switch of the wire version forgot given-back and cancelled ids

**Found by** two model testers. 0.5.0 has it too.

**How it showed.** After `roster version 8` and `9`, the repeat of a bid that had been given back was granted as a new claim, and so was a cancelled reservation. After a plain switch to version 9, so were 36 of 150 reservations.

**Cause.** A list of wire version 8 has no place for those ids, and one of version 9 is longer, so that it may have to give some up. Only a call that [needed room](full-list-forgets-ids.md) noted such ids.

**Fix.** Both switches note them too.

**Tests.** `the_way_back_forgets_no_id_that_was_given_back`, `nor_does_the_switch_to_wire_version_9_whose_list_is_longer`.
