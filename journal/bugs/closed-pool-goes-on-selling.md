# A closed pool went on selling in a range

**Found by** a model tester, in plain use.

**How it showed.** A range got a limit, the pool's own was raised, and then cut to 0. `roster pool` printed "AT ONCE, in every period". Sites were then granted 1,000 in 96 periods of the range, with receipts that verified.

**Cause.** A range was capped only below the limit that the pool had when the range was signed. "Has been cut since" was told by comparing two values, and a rise in between hid the cut.

**Fix.** `pools/limits.rs` keeps each limit that the pool has had as a step, and one function gives a period's limit from those and the ranges (C9). A step caps every earlier range if it is a cut.
A node of 0.5.0 still compares two values. So the command signs each range that is older than a rise again, just before the cut and in the same change. Such a node then never reads a higher limit than this release.

**A first attempt** took those edits for new ranges, and signed them only where 0.5.0 would miss the cut. A model tester broke it twice. A range that an earlier cut still capped kept that cap for good. And after a cut to 0, a partial rise opened the range in full, where a direct cut to the same limit capped it.
Now the kernel knows the repeated ranges, drops them, and takes them to mean that the cut lasts until the pool's limit is back.

**What we rejected.**

- Lowering each range to the cut for good. It is simpler, but a pool that is closed and opened again would keep its ranges shut, against the manual.
- Capping a range until the pool is back at its highest limit since. That would refuse receipts of 0.5.0 which were true by its manual: those given after a cut had been raised again in part. Only the cuts that this release signs behave so.

**Cost.** A cut carries an edit for each such range. Where an earlier cut still capped it, a node of 0.5.0 keeps that lower limit. `roster show` now also lists a range whose limit equals one that the pool has yet to reach.

**Tests.** `a_cut_caps_a_range_that_is_older_than_a_rise`, `a_cut_caps_a_range_until_the_limit_is_back_and_no_longer`, `test_a_closed_pool_sells_in_no_range`, and `each_limit_is_what_the_operator_last_said`, which reads 1,500 random histories by both releases' rules.
