# The waits at a load's start counted only as many owners as there are voters

**Found by** a model, which read the code.

**Cause.** Until a load's rounds have been timed, a quorum is allowed 0.4 ms for each owner that waits. That count stopped at the number of voters, so 31 voters allowed 12 ms for 600 sites.

**Fix.** It stops at the voters and followers together. Light sites are rationed, and 100,000 of them would make the waits far too long.

**Cost.** A cutter that fails in the first six rounds of such a load is replaced later, as it is where all sites vote.

**Test.** `the_followers_entries_count_as_a_load`.
