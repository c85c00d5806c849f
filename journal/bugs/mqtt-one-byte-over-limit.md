# A write could be one byte over a lowered limit

**Found by** reading the code.

**How it showed.** Only in a unit test. A node would refuse such a write, and the bridge would build the same one again.

**Cause.** When a lower limit had put out every topic, the count of bytes lacked one, since the last topic has no comma.

**Fix.** The count allows for that.

**Test.** `a_topic_that_a_lower_limit_put_out_returns_but_not_under_a_new_key`.

**Cost.** None.
