# A forgotten vote to hand over let a later liar begin the next roster on an old view

**Found by** a model that was fixing [the forgotten vote](forgotten-vote.md), in the rules, and shown on the real core in the simulator. It was not tried on real processes.

**How it showed.** Two of four sites closed for a change and voted to hand over. One was cut off, and the other restored from a backup. The other two had committed, but heard no more of the change. The three saved updates, and the
restored site became ready. Then one turned liar, and added the third vote. Everyone entered the next roster on that hand-over, which lacked the updates.

**Cause.** R17 dates the views that clients get, but a hand-over never lapses. Nothing made the restored site learn that it might have closed.

**Fix (H11).** A site closes only after a quorum has committed, so any quorum that it asks after a start has a correct member with a bid. An answer now says whether its voter holds one, and such an answer counts only once the asker holds one too. It asks for that.
A liar that says so falsely is only silent. A node that holds a bid does not become ready before the next roster has a certificate, so the liar would be one fault too many.

**Tests.** `it_makes_no_hand_over_that_lacks_later_updates` and `a_node_that_starts_during_a_change_asks_for_the_bid`, in `crates/sim/tests/traces/forgotten.rs`, and the kernel's
`the_answer_of_one_that_holds_a_bid_counts_only_at_another`. The weakenings are `catch-up-without-the-bid` and `ready-during-a-change`. The searches run the new kernel, but have no liar that follows a restored disk.

**Cost.** A field in an answer, and a new note. A node that starts while a change is being chosen serves as before, but is ready only 6 s after that change is in force.

**Not used.** Refusing a hand-over that is below one's own snapshot: those who took it could no longer help to make a better one, and in a growing fleet they could be a quorum.
Not counting the answers of those who have committed: after a blackout the rest could then never commit (H10).
