# A retained message that was cleared in an outage stayed

**Found by** a model tester.

**How it showed.** The slot showed a withdrawn offer for good.

**Cause.** The bridge judged only what the broker sent, and not what it left out.

**Fix.** A topic that was retained, and is missing at two looks, becomes empty.

**Test.** `test_a_message_that_was_cleared_while_the_bridge_was_off_is_emptied`.

**Cost.** A broker that loses its retained messages empties those topics too.
