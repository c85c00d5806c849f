# A thief's claim was believed when too few agents had seen its mark

**Found by** a model tester, on real nodes, in [the fix for a liar's new key](new-key-frees-sold-power.md). Both ways sold 1,600 of 1,000 kW.

| How it showed | Cause | Fix |
|---|---|---|
| Two of three honest agents were stopped while the thief was marked, and started after the new key | Only f+1 reports could pass a mark on, and nothing in a view says whose key signed a value | A seq tells its roster. The node's status now lists each replaced key with its first seq, and an agent doubts a slot whose value is below that, with no witness |
| The robbed site's agent inherited the thief's claim, ran on through the new key, and sold again | Only a starting agent doubted its own slot | An agent claims its full rating when it comes to doubt its own slot, and sells nothing while it does |

The status is read after the scan that an agent inherits from, and after the one that decides a sale. One from before could lack the key.

**The same mistake elsewhere.** A retirement clears the mark too, and leaves no later key to compare with. A retired slot now counts in full in every period that it can have sold, whatever it holds.

**Tests.** `test_a_replaced_keys_claim_is_doubted_with_no_witness` and `test_an_agent_that_inherited_a_thiefs_claim_sells_nothing_once_that_is_caught` fail without the fix. Two tests of retired sites had expected a low claim to be believed, and now expect 600 kW.

**A bug of this fix.** Its first version read the status after it had let go of the claim, so telemetry could withdraw one that was then sold. The fault tests sold 1,333 kW with no fault at all.
The claim now stands until the sale is decided (`test_telemetry_keeps_a_claim_until_its_sale_is_decided`).

**Cost.** Every new key and every retirement, also of an honest site, keeps 600 kW from sale for about three periods. A bid reads the node's status once.

**Not used.** Believing a single report would let one liar stop all sales. Putting the node's key in each report would have every agent of 0.2.0 doubted.

**Limit.** If the site's own agent copies a thief's claim before the thief is caught, and no agent ever sees a mark or the earlier key's value, nothing tells that claim from the owner's.
