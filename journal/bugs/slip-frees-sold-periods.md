# A slip in `--free-from` freed periods that were sold

**Found by** a model tester, by reading. A second one saw that a check is possible.

**How it showed.** With `--free-from 0` for 2,000,001, a retirement freed what a thief had hidden, and a higher limit held at once. `settle` also took a period that `restart` had refused.

**Cause.** Only `restart` compared the operator's word with any claims.

**Fix.** `submit` and `apply` first scan, with a proof. They refuse a word on a disaster that frees a listed sale. They refuse any word that is far below the last sales of over a third of the sites, leaving out the keys that it concerns. If only those have sold, their lowest period counts. A first version took the median, and a model tester got a slip past it with sites that had long stopped selling. `submit --trust-free-from` overrules both, since those claims may be false.

That version also only warned if its scan failed, so a short loss of the quorum let any slip through. It now refuses. The flag still lets a stolen key be replaced then.

A grant looks undecided until its site's next entry, and the check passed over all undecided claims. CI showed that. Those from before the disaster now count as sales.

**Tests.** `test_a_first_free_period_that_no_scan_has_checked_is_not_submitted`, `test_a_slip_in_the_first_free_period_is_refused`, `test_a_disaster_frees_nothing_that_it_may_have_lost`.

**Cost.** One scan for each such change. A true `--free-from 0`, as for a site that has never sold, needs a present period or the flag.

**Later.** A word that was only a little too early still passed. It must now lie [beyond all that can have been on sale](../bids.md#pools-with-no-horizon).
