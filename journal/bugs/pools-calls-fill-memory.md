# Many calls of `GET /v1/pools` filled a node's memory

**Found by** a model tester. Among 600 sellers with two days of bids, 300 calls at once took a voter from 48 to 549 MiB. A token that can only read is enough.

**Cause.** Each call added up its pools on a thread of its own, with 64 periods of 600 sites in hand.

**Fix.** They run one at a time, as totals do, and one that cannot begin in time gets `overloaded`.

**Test.** `a_job_is_refused_while_another_runs_though_that_ones_caller_has_gone` has the turns. No test measures the route's memory, since the tester's case takes three minutes.

**Cost.** Calls that overlap wait for each other.
