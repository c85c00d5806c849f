# The example agent never got a reservation at a light site with a long gap

**Found by** a model tester. With a gap of 8 s and 300 ms to the voters, it had no answer in 15 gaps.

**Cause.** It repeated the call five times a second with the client's timeout of 5 s. So the call that was let in ended just before its write was saved, and the site took the claim back.

**Fix.** `Agent.insist` doubles a timeout that was too short: after `rate_limited`, or a failure that took over half of it. The tester's case is granted after 13 s.

**Cost.** In a long outage, its calls wait ever longer, up to 600 s.

**Test.** `test_an_agent_sells_at_a_light_site_whose_gap_is_longer_than_its_timeout`.
