# The margin counted a voter that heard nothing

**Found by** a model tester, on real processes.

**How it showed.** One of four quiet voters lost all inbound packets while an update waited there. The others gave a margin of 1 for as long as they were watched, and the next failure stalled the fleet.

**Cause.** Any message was a sign of life, and such a voter keeps sending. [`submit`](submit-counts-deaf-voter.md) had the same mistake.

**Fix.** A member's messages count only until this node has polled for 2.5 s without its answer (`silence_of` in `node/status.rs`). Answers and recent votes count as before.

Messages could not simply be left out. A node sends no polls while a large fleet starts, and no new ones while a scan waits for a quorum, and it would then list running members as unheard.

**Tests.** `a_member_that_sends_and_hears_nothing_leaves_the_margin` failed before. `deaf_voter_counts_in_margin` has real processes.

**Cost.** None.
