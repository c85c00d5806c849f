# A closed pool went on selling in a range

**Found by** a model tester, in plain use.

**How it showed.** A range got a limit, the pool's own was raised, and then cut to 0. `roster pool` printed "AT ONCE, in every period". Sites were then granted 1,000 in 96 periods of the range, with receipts that verified.

**Cause.** A range was capped only below the limit that the pool had when the range was signed. "Has been cut since" was told by comparing two values, and a rise in between hid the cut.

**Fix.** `pools/limits.rs` keeps each limit that the pool has had as a step, and one function gives a period's limit from those and the ranges (C9). A step caps every earlier range if it is a cut.
A node of 0.5.0 still compares two values. So the command signs each range that such a node would miss again, just before the cut and in the same change. Both releases then read the same limits.

**What we rejected.**

- Lowering each range to the cut for good. It is simpler, but a pool that is closed and opened again would keep its ranges shut, against the manual.
- Capping a range until the pool is back at its highest limit since. That would refuse receipts of 0.5.0 which were true by its manual: those given after a cut had been raised again in part. Cuts that this release signs do behave so, since they sign the range again.

**Cost.** A cut carries an edit for each such range.

**Tests.** `a_cut_caps_a_range_that_is_older_than_a_rise`, `test_a_closed_pool_sells_in_no_range`, and `each_limit_is_what_the_operator_last_said`, which reads 1,500 random histories by both releases' rules.
