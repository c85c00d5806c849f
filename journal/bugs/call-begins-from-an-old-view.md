# A reservation began from an old view or roster

**Found by** a model tester. After a site had joined, an idle light site's call waited out its timeout. At voters, a refusal could name a round below the request's floor.

**Cause.** The slots to fetch came from the roster before the scan, and a voter's desk was not shown the scan that had met the floor.

**Fix.** Every call scans until its view covers its pools, and hands that view to the desk. A light site scans again while it waits.
The first version of this fix also handed over views that only a poll had confirmed. A grant could rest on one, and its receipt would have had no certificate.

**Tests.** `test_an_idle_light_site_reserves_after_a_rival_joins`. Also `a_refusal_names_no_round_below_its_floor` and `no_answer_rests_on_a_view_that_has_no_certificate`.

**Cost.** One scan for each call at a voter.
