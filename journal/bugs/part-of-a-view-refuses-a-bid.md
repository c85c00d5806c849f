# A light site with a full list refused a bid in a pool that was almost empty

**Found by** a model tester's load, with full lists.

**How it showed.** Just after a change of the roster, two calls at a light site got `limit`, with 0 free in periods that had 950.

**Cause.** Before it makes room for a bid, the desk checks that the pool has room for it. It did so on a view that lacked the other sites, and a site that was not read counts at its full rating.

**Fix.** That check needs a view that covers the bid's pools, as the decision does.

**Test.** `a_full_list_takes_no_site_that_its_view_lacks_for_one_that_has_sold_all`.

**Cost.** None.
