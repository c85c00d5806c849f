# A call took 7 s after the faults had ended

**Found by** a sweep of 51,500 plain seeds. Seed 25493 has 13 members and the least caps. Request 2006 at node 11 takes 7.2 s, where 5 s are allowed.

**Cause.** Not traced. It fails in just the same way on 9dc50f3b. `stillframe-sim replay 25493` shows it.

**Fix.** None has been tried.

**Test.** `known_issue_a_call_is_late_after_the_faults_have_ended`.
