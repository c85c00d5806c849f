# Settling a doubt brought a future limit forward

**Found by** a model tester. A limit of 2,000 was signed from period 1000. After `roster settle --free-from 105` for a retired key, 1,800 of 1,000 were granted for period 200.

**Cause.** One signed word ends both doubts on past grants and earlier limits, and `settle` signed it for every roster.

**Fix.** `Pool::settling` reaches back only as far as the first open doubt, and raises the limits in between again in the same change. A new kind of edit would be plainer, but 0.4.0 could not read it during an upgrade, and a new meaning for the old edit would change signed rosters. `roster pool --limit` alone now brings a limit forward.

**Tests.** `no_doubt_frees_power_and_no_settling_moves_a_limit`, `test_only_the_pools_own_command_brings_a_limit_forward`.

**Cost.** Such a change holds the pool's terms twice for each limit that lies ahead, and once more. With thousands of ratings for single sites that can exceed a change's 64 KiB, and is refused.
