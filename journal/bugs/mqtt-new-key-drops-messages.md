# A new key lost messages, or signed old topics

**Found by** a model tester.

**How it showed.** An alarm that came while the node was down for a new key was never saved. A key that was replaced between two writes signed the old key's topics once.

**Cause.** The bridge dropped all that it had at a new key, and looked for one only after a failure or a heartbeat.

**Fix.** It drops only what it took from the slot. While it has any of that, it looks at the key before each write, at a node that has caught up.

**Test.** `a_new_key_signs_what_came_in_this_run_and_nothing_else`, `test_nor_does_a_bridge_that_runs_on_through_the_change_of_key`.

**Cost.** A request for the status before each such write.
