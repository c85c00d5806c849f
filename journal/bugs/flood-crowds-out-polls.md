# One follower's flood crowded out another guest's polls

**Found by** three of [100,000 seeds](../hundred-thousand-seeds.md). A quorum needed voters on late links, and another guest's scans stopped for a minute or more.

**Cause.** Such a voter answers two questions a second from each hub. The flood made its gateway ask a hundred, since a feeder's pool was open to anyone, so the correct guest's was hardly ever among the two.

**Fix.** A guest that polls faster than any correct one gets only a trickle of [the one budget](../one-budget-for-polls.md). Among a few voters, a gateway at which a guest's poll has failed, while its own have not, asks only as often as such a voter answers, with all polls in one question.

**Tests.** `a_flooding_follower_crowds_out_no_other_guests_polls`, `a_voter_that_spares_itself_still_answers_every_guest`.

**Cost.** Until that guest has an answer, or for 5 s, all that gateway's guests' polls can wait half a second longer.
