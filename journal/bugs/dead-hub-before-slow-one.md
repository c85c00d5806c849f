# Scanners asked a dead hub where a slow one would have answered

**Found by** `a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips`, when [changes to polls](../quicker-polls.md) moved its timing. One scan took 2.5 s. Before those changes, 2 of 72 seeds had such a scan too.

**Cause.** A block had three absent members and a slow one. With no fit member, the turn went to whoever had missed fewest polls, and the slow one had missed as many as the rest.

**Fix.** A member that is only slow comes before those that are absent, hidden or convicted. The longest scan in 144 seeds is now 2.1 s. It costs nothing.

**Test.** That one, and `a_quorum_that_needs_the_slow_members_takes_as_few_under_wire_version_9`, which had been expected to fail.
