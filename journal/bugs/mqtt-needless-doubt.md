# The bridge doubts a topic needlessly

**Found by** the model of the broker, beyond CI's 2,000 seeds. It is open.

**How it shows.** In 3 of 12,000 seeds, the slot keeps a message and an error names its topic, although only a new message or a clearing explains what the broker retains. In the first, seed 2960, it is a clearing. It has not been seen with a real broker.

**Cause.** Not traced. No fix has been tried.

**Test.** `known_issue_a_clearing_is_doubted_needlessly`, which is expected to fail.

**Ended in 0.5.0,** where the bridge [no longer ranks](../mqtt-reports.md) retained copies.
