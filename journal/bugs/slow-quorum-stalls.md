# A quorum that needed its slow members missed the timeout on a quarter of the seeds

**Found by** a model tester, who ran `a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips` on more seeds than its four. Updates took up to 8 s against 5, and scans 2.9 against 2.5.

| Cause | Fix | Seeds that fail |
|---|---|---|
| | | 18 of 72 |
| A quick member whose last eight pongs all came from slow peers called itself slow. With f+1 such, no one counts as slow, and slow members cut | After three slow pongs it pings the peer that was last quick, which also shows a slow link sooner | 8 of 72 |
| A voter that lacked an entry asked two absent or slow row mates before the cutter | It asks the cutter first if it has no other mate | 4 of 72 |
| Each rival cut made a voter fetch the same entries again | What was fetched for one batch serves the others | With the next |
| A block had only absent and slow hubs, and the scanner hedged only after 1.7 s | In a small fleet on slow links it asks the voters at once | With the next |
| Quick members learnt the quorum's pace only after five rounds, and their stand-ins split the votes meanwhile | The word of the slowest member that a quorum needs is a floor, of up to 500 ms | 1 of 200 |

**Test.** The same, on seeds 0 to 23.

**Cost.** A few more pings. A liar that calls itself slow can stretch a step to about 1.2 s, but only while so many are absent that a quorum needs it.

**What is left.** A rare seed still has an update of over 5 s, such as 5.3. A round takes a second here, and an update up to four of them.

**Dropped.** The table was measured with that ping after four pongs. With four or five, `where_every_hop_is_slow_a_member_that_no_relay_reaches_costs_the_rest_little` fails, at 29% against 25; it is at 24.6% without the ping, so chance decides it. Passing over slow row mates at all times kept a member of a far region at a lossy source, since only a mate's answer counted against that. Only leaving out slow peers' pongs missed some runs. Going by eight different peers took up to 10 s to find a slow link. Asking every hub of such a block: each passed the poll on to an absent one, since the scanner did not know the block's beat. Asking the holder first for whole views too made a region fetch from one peer.

**Tried again.** Seeds 24 to 119 of `a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips` had no update of over 5 s, so this has no expected failure. Nothing was done to fix it.

Nor had seeds 120 to 419, whose longest call took 4.3 s. A draft of [another fix](needed-thin-voter-is-flooded.md) took slow peers' pongs for a sign of a full link, and then seven of them took 5.0 to 8.4 s. The test caught that.
