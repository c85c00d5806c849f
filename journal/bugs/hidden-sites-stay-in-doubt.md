# A fleet behind NAT stayed in doubt after a blackout

**Found by** a model tester. Seven voters, four of them hidden, lost power during a `submit` and were given the operator's file. Nothing served after 90 s.

**Cause.** Only handshakes told a member's progress, and two hidden sites never shake hands. So none had enough witnesses for H6.

**Fix.** An answer to the inquiry of R11 now counts too. It is relayed, it repeats a nonce of this process, and its tag names the roster. So it shows that its sender has entered no later roster, and says whether it holds a bid. No change is chosen before a quorum holds a bid.

A first attempt added two notes that asked for the progress. Release 0.4.0 would not have answered them.

**Cost.** None.

**Test.** `hidden_sites_end_their_doubt_after_a_blackout_though_they_never_shake_hands`, `answers_to_its_inquiry_end_a_doubt_with_no_handshake`

## Members that hold a bid

A hidden site still waited if many members held a bid: 13 sites are to become 19, and one stays down after the blackout. It arises only where the old sites that run are no quorum of the new roster.
An answer would have to say that its sender has not closed. A second attempt said that in place of the last vote of an answer that does not count. But a muster reads that vote too, so no node got ready. We took it to need a new wire version.

**Fix.** An answer that counts already says that its sender has not closed. A member that holds a bid, and whose answer does not count, now sends a second that does, under a hash of the nonce. Only the doubt reads that one, and 0.5.0 skips it as it does any answer to another nonce.
A relay can forge an inquiry, but gets no such answer from a member that has closed, and cannot undo the hash to have one pass for a first answer.

**Cost.** One more small message from such a member for each inquiry. Members of 0.5.0 send none, so a roll can still wait.

**Tests.** `hidden_sites_that_hold_a_bid_end_their_doubt`, `members_that_hold_a_bid_deny_its_roster_only_until_they_close`.
