# Cleared topics filled the slot

**Found by** a model tester.

**How it showed.** By reading, and then in a test. With a new name for each offer, a light site took no offer after its third.

**Cause.** A cleared topic stayed for good, and topics in the slot come before new ones.

**Fix.** The oldest cleared topics leave when a message needs their room.

**Test.** `cleared_topics_make_room_for_new_ones`.

**Cost.** In a full slot, a reader may find a cleared topic absent instead of empty.
