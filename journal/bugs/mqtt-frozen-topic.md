# A full slot showed an old charge, and no error named it

**Found by** a model tester.

**How it showed.** Among 1,200 retained settings, the charge stayed at 80 when it was 21.

**Cause.** A live message takes nine bytes more than a retained one, and only 100 topics were ever named.

**Fix.** No new topic takes the room for those times, topics in the slot come first, and each that is left out is named.

**Test.** `test_every_topic_that_is_left_out_is_named`, `a_slot_that_is_full_of_retained_messages_has_room_for_their_times`.

**Cost.** A slot holds about a tenth fewer short retained messages.
