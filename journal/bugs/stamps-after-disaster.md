# A site that followed a restart after a disaster refused every stamp

**Found by** a model tester. The old agent and 30 new ones all got 409, until the node's process was restarted.

**Cause.** The slot's seq went back, and the highest stamp in the running process did not. A writer had to be at most the one and at least the other.

**Fix.** A node scans before it refuses a stamp. If the slot's seq is below one that it has had, the node starts its stamps again from that seq. An agent whose writer is above
the seq opens again with all that it has sold, so the restored slot gets its claim back.

**Test.** `a_slot_whose_seq_has_gone_back_can_be_opened`.

**Cost.** A refusal waits for a scan.
