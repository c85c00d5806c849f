# After a new key, the bridge signed a thief's topics

**Found by** a model tester.

**How it showed.** An offer that no broker had sent stayed in the slot under the new key.

**Cause.** It adopted any value in its slot.

**Fix.** It adopts none from before the key's first seq.

**Test.** `test_a_new_key_keeps_no_topic_of_the_old_one`.

**Cost.** Unretained topics are missing after a new key, until their next messages.
