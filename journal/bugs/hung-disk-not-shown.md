# A hung disk stayed in the margin

**Found by** a model tester. A node's disk was frozen in an idle fleet, and it heard of the next update 0.2 s late. It stayed ready, and every margin counted it.

**Cause.** Only a write that waits shows a hang, and a member that gets a certificate before it has voted writes nothing. CI had met that, and the test was changed to update until a sync hung.

**Fix.** A member that holds a round in which it did not vote writes its state once the fleet has been idle for 0.75 s, or after 1 s under load, unless it writes something else first.

**Tests.** `a_hung_disk_shows_at_a_member_that_hears_of_an_update_too_late_to_vote`. `a_member_whose_disk_hangs_is_not_counted_and_not_ready` is back to one update.

**Cost.** One more write at such a member. An idle fleet still writes nothing.

**Wrong guess.** The first version asked whether the member had written since the round before. A write from long before the hang then passed for a try. The second version wrote a quarter of a second after every missed round. Members on slow links miss many, and two tests of theirs then exceeded their limits (4.0 s against 3, and 1.53 against 1.3). The third waited 10 s under load, and a model tester saw a hung disk stay in the margin for 13 s at two updates a second. One second passes both those tests and `a_hung_disk_shows_in_time_at_a_member_that_is_too_late_for_every_vote_under_load`.
