# A call took 7 s after the faults had ended

**Found by** a sweep of 51,500 plain seeds. Seed 25493 has 13 members and the least caps. Request 2006 at node 11 takes 7.2 s, where 5 s are allowed.

**Cause.** The healed members were a bare quorum, and one of them vouched for nothing from 9.8 to 17.2 s. Its step had grown to 7 s, since its measure of the queue on its links rose by a second each second.
It traced four neighbours. Two returned every tracer within 10 ms, one was paused, and one could send but not hear. The measure leaves out neighbours that are passed over, so it went by tracers that would never return.
A voter waits for such a queue before it fetches a missing value, and with the least caps that one cut held its only place.

**Wrong guess.** We first blamed the member on a thin link, which the others kept calling back. No quorum needed it.

**Fix.** Among many, the measure goes by the neighbour that has returned the newest tracer, even if that one is passed over. The seed's longest wait is now 1.2 s, though its course changes early.

**Tests.** `deaf_neighbours_are_no_queue_while_a_passed_over_one_returns_its_tracers`, and `the_seed_whose_call_was_late_after_the_faults_passes`.
