# When f voters start on empty disks, a quorum that needs thin ones saves nothing

**Found by** a model tester, on 600 real voters, and then on 13.

**How it showed.** No update was saved for 18 s, and in another run for over 21. Among 13 it took 21 to 34 s, where the bytes need at most 5.4. With one disk fewer it took under 1 s.

**Cause.** The time goes into the round that was open at the fault. A thin voter that is called back is not sent that wave, so it fetches whole, uncompressed values.
Meanwhile every owner takes the stalled round for a lost entry, and repeats its whole value every 3 s.

**Fix.** None: this is open. The tester tried sending the wave again, packing fetched values, and making no whole repeats. None was enough alone, and together they gave 8.6 to 10.2 s. They met neither liars nor the test suite.

**Test.** `known_issue_empty_disks_stall_a_quorum_that_needs_a_thin_voter` has 25 voters, and a link that shrinks with the fleet. Updates on fibre fail for 5 to 21 s, by the seed, and 10.9 are allowed.
