# A reconnection set a topic back to an old retained message

**Found by** a model tester.

**How it showed.** `idle`, a retained `charging` and `fault` came. After a reconnection the slot showed `charging`.

**Cause.** That nothing was retained was learnt once, and believed for the whole connection.

**Fix.** The bridge remembers every live message since it last learnt what is retained, and asks again after each. See [mqtt](../mqtt.md#the-rewrite).

**Test.** `a_message_that_was_retained_between_two_others_does_not_come_back`, and the seeded model.

**Cost.** A subscription and one more copy of the message, for each topic that has changed, about once in 5 s.
