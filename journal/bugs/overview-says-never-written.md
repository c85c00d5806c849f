# The overview said that written slots never were

**Found by** a model tester. A node that started alone with no data gave seq 0 for every slot, and its page said "Changed: Never". After a blackout that reads as lost data.

**Cause.** The overview showed the empty view that stands in until the node has one.

**Fix.** Until then each `seq` is null and there is no `chosen`. The page says "Not known here".

**Test.** `test_a_node_with_no_view_does_not_say_never_written`.

**Cost.** A program that reads `/v1/overview` must allow for a null `seq`.
