# A drafted voter with a very fast clock finished nothing

**Found by** simulator seeds 25025, 25397, 30425, 32537, 32629, 34373, 34829 and 48689. All have a bare quorum or little more, and long delays and wild clocks to the end.

**How it showed.** Rounds went on, and certified a voter's entries. But its calls waited for over 60 s. Its clock ran at six to ten times the true rate.

**Cause.** By that clock its link had become slow, so it was [drafted](needed-thin-voter-is-flooded.md). A drafted voter spaced its polls by the rule for full processors.
That rule also forbids it to ask the voters itself, and allows one hub for each block. Its polls then took over 5 s of its own clock, which dates no view (R17). We traced seed 32537.

**Fix.** It only leaves half a second between its asks, and only while its link is full.

**Tests.** `drafted_voters_with_racing_clocks_finish_their_operations`, and five of the seeds in `the_seeds_that_found_stalls_pass`.

**Failed attempts.** With no draft for grown round trips the seeds pass, but a link that is really thin stalls the fleet for good. Answering all questions while drafted cured one seed of four, and answering its own as a hub cured none.

**Cost.** Such a voter's own polls take more of its link. The longest wait as a link becomes thin grew by about 0.7 s.
