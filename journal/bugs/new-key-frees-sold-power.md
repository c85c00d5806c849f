# A liar's new key freed power that its site had sold

**Found by** a model tester. A site sold 600 kW. A thief saved a low claim with its key and was caught, so the others counted the slot in full. The operator replaced the key, or retired the site,
and they sold those 600 kW again: 1,600 of 1,000.

**Cause.** The mark goes with the key, but the value that the key signed stays, and the agent believed it again.

**Fix.** An agent counts a slot that it has seen lying in full for three periods of elapsed time after the mark goes. Its report lists those slots, for its own next agent and for sites that never saw the mark,
which believe f+1 reports. The robbed site's new agent claims its full rating, where it would have inherited the thief's claim.

**Tests.** `test_a_thiefs_claim_is_not_believed_once_its_mark_is_gone` and `test_sites_that_never_saw_a_mark_take_it_from_more_than_f_others`.

**A bug of this fix,** found by a second model tester. An agent inherited a thief's list of 12,760 slots, which made its own report too large, so it exited at every start. It now takes only slots that exist
(`test_a_thiefs_list_of_liars_does_not_stop_the_sites_next_agent`).

A third found [two ways round it](thiefs-claim-outlives-its-mark.md).

**Cost.** Up to 600 kW stay unsold for three periods after a liar's key is replaced, and for longer if f+1 agents stop meanwhile. Each bid reads the reports twice.

**Limit.** Until a thief is caught, nothing tells its claim from the owner's.
