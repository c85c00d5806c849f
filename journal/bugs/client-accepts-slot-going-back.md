# A client took a slot that had gone back

**Found by** a model tester. After a restore of the whole fleet, a slot went from seq 88 to 8, for a running program and for one that was started again.

**Cause.** The libraries saved a floor only at a new roster, and a floor was only a round, which the fleet soon makes up.

**Fix.** Both save each new round. Both also keep each slot's highest seq in memory, from views and acknowledgments, and refuse a lower one unless a restart after a disaster explains it.
Another tester found that the first version missed the acknowledgment of an update that scans other slots.

**Tests.** `an_update_that_scans_other_slots_guards_its_own`, `a_slot_that_has_gone_back_is_refused_in_a_later_round_too`, `test_a_slot_goes_back_only_in_another_cluster_or_through_a_restart`, `test_a_later_program_knows_the_round_of_its_own_path`.

**Cost.** One rename, with no sync, for each answer of a new round, and a pass over each view's slots. A program that starts after the rounds are made up still cannot tell.
