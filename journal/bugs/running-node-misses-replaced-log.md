# A node acknowledged into a log that had been deleted

**Found by** a model tester.

**How it showed.** A backup was unpacked over each running node. All stayed ready, and a later update was lost in a blackout.

**Cause.** The log's file was identified only at a start.

**Fix.** Each commit reads the ends of the last two groups back by the log's path, and an idle node looks once a second. The node stops if they are gone.

**Test.** `nothing_is_committed_to_a_log_that_has_been_replaced`, `an_idle_node_stops_when_its_log_is_replaced_and_then_catches_up`.

**Cost.** Two small reads for each commit.
