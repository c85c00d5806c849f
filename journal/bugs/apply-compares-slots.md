# `apply` took a re-keyed site for one that stays

**Found by** a model tester.

**How it showed.** A host list gave every site a new key and address. `apply` replaced the node that it talked to first, and then blamed others. It stranded an idle guest, and exited 0 although the last new site never started.

**Cause.** The rules for retired sites compared slots. A site that has a new key or address is just as lost to one that knows only the old roster. Nothing waited for the last step's sites.

**Fix.** One function, `stays`, says whether a site can still be found. The node that takes the steps loses its key last. `apply` ends by waiting for every site that it has brought, and names those that do not vote.

**Test.** `every_site_gets_a_new_machine_by_way_of_the_first`, `apply_waits_for_idle_guests_once_it_has_retired_the_voters_they_know`, `an_added_site_that_is_down_holds_up_no_retirement_that_leaves_it_a_way_in`

**Cost.** A script that starts new sites only after `apply` has returned now waits for `--wait`, and gets status 1. If the node that takes the steps has left, `apply` cannot see the last sites, and says so.
