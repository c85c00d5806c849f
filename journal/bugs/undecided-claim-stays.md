# A claim that a crash left undecided keeps its power unsold

**Found by** a model tester.

**How it showed.** By reading, and then in the model.

**Cause.** A site grants a claim as soon as a view shows that it fits, and saves the grant afterwards. So the other sites see the same slot whether it died just before its answer or just after.

**Fix.** None: this is open. Whatever frees the first claim frees the second, which was sold. `withdraw-an-inherited-claim` in `scripts/weaken` does that at a restart, and the model check finds the undone grant. Saving each grant before its answer would add a write to every reservation, and leave the same doubt between that write and the answer. That was not built.

The commit "Try letting an undecided claim lapse" freed one after 50 rounds. This bug's test then passed, but `a_sale_outlasts_a_death_just_after_its_answer` in that commit showed 6 of 10 sold, and 10 free.

**Test.** `known_issue_a_claim_that_a_crash_left_undecided_is_never_freed` is expected to fail.

**Cost.** None.
