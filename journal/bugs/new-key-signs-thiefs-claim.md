# An agent signed a thief's claim with the new key

**Found by** a model tester, on real nodes. A site's agent had inherited a thief's low claim, and ran on through `rekey`. It opened at the new node between two of its status calls.
No agent that started later doubted that slot, and 1,600 of 1,000 kW were sold.

**Cause.** [The only evidence](thiefs-claim-outlives-its-mark.md) was that the slot's seq was below the new key's first, and the agent's own write erased it.

**Fix.** Reading the status before each opening mends the case that was found. It cannot mend the kind: an agent can be paused between any check and its write, and a test shows that oversale too.
So the evidence now survives the write. Each report names the newest key of its slot that its agent has allowed for. One that names an earlier key is doubted like a value that the earlier key signed.
A thief gains nothing by forging that number, since its own value has the low seq, and an agent takes the number only from the status. A report with no number is judged by its seq alone.

The agent also reads the status before it opens again, so that its first value under the new key claims its full rating whenever it can know.

**Two more holes,** found while reading for this one.

| Hole | Fix |
|---|---|
| A bid under way hid the full claim behind its own, which built on the thief's | Claiming all withdraws the bid, and that bid is no sale |
| The full claim was dated by the site's clock, so one made in 1970 covered nothing | A report that lists its own slot as `caught` is believed. That holds back only its own rating |

**Tests.** `test_an_agent_that_runs_through_a_new_key_claims_all_before_it_writes`, `test_a_thiefs_claim_is_doubted_although_a_paused_agent_signed_it_with_the_new_key` and
`test_a_new_key_in_1970_frees_nothing` fail without the fix. `test_a_bid_that_a_falling_clock_withdrew_is_no_sale` guards the withdrawal.

**A bug of this fix,** found by a second model tester. A site that died while it listed itself held 600 kW back for good. That doubt now ends once the value has stood for three periods
(`test_a_site_that_died_in_doubt_of_itself_holds_nothing_back_for_good`).

**Not used.** Opening with a full claim, and lowering it after a status call, needs no new field. But an agent that died in between would stop its site for three periods, with no new key at all.

**Cost.** About 20 bytes in a report, and a status call before an agent opens again.
