# An owner that could not reach a standing cutter waited for its slot's turn

**Found by** a model tester, among the simulator's seeds with no liars. Seed 1711 waited 12.7 s for an update while rounds went on. The simulator passed it, since it forgave 60 s.

**Cause.** With `tuning.cutter_rounds` above 1, one member cuts round after round. An owner whose messages do not reach it, here because it talked to the cutter's twin, pleads with every voter. But voters
told the cutter of a plea only in that slot's own run of rounds, and only once it was 16 rounds old.

**Fix.** In each round about four voters pass the cutter one plea from an earlier round, and an owner that four rounds have passed by pleads within a second. The simulator now fails a run with no liars, hostile cutters or wild clocks in which an operation takes over 5 s
once the healed members have been in touch for 5 s. Before the fix, 3 of 14,000 seeds failed that, all for this cause.

**Tests.** `an_owner_that_is_cut_off_from_a_standing_cutter_is_not_left_out`, and `no_operation_stalls_without_liars` for the seeds.

**Cost.** Up to about four more values a round to the cutter, while some plea is left out.

**A failed attempt.** Passing the plea on where a cut is weighed sent it again in every turn in which the vouch was put off, and the simulator never ended.

**What is left.** Two of the seeds 100000 to 119999 still fail that check, both with the tests' least caps. One has the same cause, and takes 5.4 s (`an_owner_behind_a_standing_twin_misses_the_timeout`).
In the other every member cuts at once, and a round takes up to 2.5 s (`rival_cuts_with_the_least_caps_miss_the_timeout`).

**Not a stall.** Seeds 1571 and 261 wait 6 s from the healing, and 756 and 330 under 5. In the first two, members are still catching up after restarts for most of that time. All finish within 5 s of the first 5.
