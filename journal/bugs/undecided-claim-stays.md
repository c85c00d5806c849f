# A claim that a crash left undecided keeps its power unsold

**Found by** a model tester.

**How it showed.** By reading, and then in the model.

**Cause.** A site grants a claim as soon as a view shows that it fits, and saves the grant afterwards. So the other sites see the same slot whether it died just before its answer or just after.

**Fix.** A grant is now [saved before it is answered](../marking-first.md), and the site's next process withdraws what is undecided. A site that never returns still keeps its claim, which is at most its rating.

Before that, whatever freed the first claim freed the second, which was sold. The commit "Try letting an undecided claim lapse" freed one after 50 rounds. This bug's test then passed, but `a_sale_outlasts_a_death_just_after_its_answer` in that commit showed 6 of 10 sold, and 10 free.

**Tests.** `the_next_process_frees_a_claim_that_a_crash_left_undecided`, `a_sites_first_update_frees_what_its_last_process_left_undecided`, `an_undecided_claim_stays_if_it_may_have_been_sold`, `a_crash_at_any_point_frees_no_grant`.
`known_issue_a_claim_that_a_crash_left_undecided_is_never_freed` has a site that stays dead, and is still expected to fail.

**Cost.** One more acknowledgment for each grant.
