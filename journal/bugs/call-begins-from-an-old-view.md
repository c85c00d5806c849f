# A reservation began from an old view or roster

**Found by** a model tester. After a site had joined, an idle light site's call waited out its timeout. At voters, a refusal could name a round below the request's floor.

**Cause.** The slots to fetch came from the roster before the scan, and a voter's desk was not shown the scan that had met the floor.

**Fix.** Every call scans until its view covers its pools, and hands that view to the desk. A site that joins while the call already waits can still make it time out.

**Tests.** `test_an_idle_light_site_reserves_after_a_rival_joins`. The low round is a race, and has no test in the suites.

**Cost.** One scan for each call at a voter.
