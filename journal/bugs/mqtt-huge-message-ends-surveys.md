# One huge message ended its topic's surveys

**Found by** a model tester, from the code. It was repeated only in the model of a broker.

**How it showed.** Small messages had replaced a retained one that could never fit. The topic was then cleared in an outage, and kept its last message.

**Cause.** To spare the link, the bridge did not ask about such a topic again, so it never learnt that the small ones were retained.

**Fix.** It asks once more, after the first small message. Only if the huge one is still there does it stop, until a full survey finds that gone.

**Test.** `a_topic_is_surveyed_again_once_a_small_message_has_replaced_a_huge_one`.

**Cost.** A huge message may be fetched once more in each run.
