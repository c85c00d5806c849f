# Cleared topics filled the slot

**Found by** a model tester.

**How it showed.** By reading, and then in a test. With a new name for each offer, a light site took no offer after its third.

**Cause.** A cleared topic stayed for good, and topics in the slot come before new ones.

**Fix.** The oldest cleared topics leave when a message needs their room.

**Test.** `cleared_topics_make_room_for_new_ones`.

**Cost.** In a full slot, a reader may find a cleared topic absent instead of empty.

**A bug of this fix,** found by a model tester. After a power cut, a withdrawn offer came back from the broker's old file with no error, since a topic that the slot lacked took any payload. One that the diary has ever known as empty is now judged as if it were still there, cleared. The seeded model drops such topics at restarts.
