# `apply` planned with no regard to the fleet

**Found by** a model tester, on real processes.

**How it showed.** It waited for ever for dead sites that it was to retire. It retired the node that it talked to, and blamed others. It added a site in the step that retired every voter which that site knew. A row with no port moved its site to 11400.

**Cause.** The plan rested only on the file, and always put retirements last.

**Fix.** Dead sites leave first, and the node that takes the steps last. No step waits for a site that the plan drops. Running voters leave only once the sites that were just added vote. A site keeps its port.

**Tried.** Taking the dead from the node's status, which missed sites that had just died. The voters are now asked afresh, which can take 4 s.

**Test.** `all_voters_are_replaced_by_way_of_the_first_with_one_dead`, `no_step_waits_for_dead_sites_that_the_plan_retires`, `a_row_keeps_its_port_and_no_rival_of_a_step_is_signed`.

**Cost.** A plan may have one more step. A dry run asks no node, so its order may differ.

**The rest.** A second model tester found two faults in that fix. A node that was cut off took every voter for dead, so a survey now counts only if a quorum answers. And any retirement waited for the site that was added last, but not for earlier ones. It now waits for every added site, and only if the oldest running voters all leave. The tests are `a_node_that_hears_no_quorum_does_not_have_the_others_retired_first` and `an_added_site_that_is_down_holds_up_no_retirement_that_leaves_it_a_way_in`.
