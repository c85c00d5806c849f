# With f sites down, links that lost a tenth stalled updates

**Found by** a model, while it traced [another stall](one-collector.md) in the simulator.

**How it showed.** Among 40 sites with 13 down, and one small message in ten lost, rounds of operations took 5 to 17 s.

**Cause.** A seal then needs all 27 shares at one collector, and all 27 voters must have had the cut. That happens once in 300 tries, and far more rarely through a relay. Nothing went back for what was missing: a cutter
repeated its cut only after a whole cycle of stand-ins, and each stand-in began again with a cut of its own. One traced round had 20 different cuts, and took 11 s.

**Fix.** A collector with over half of a sum, to which no share has come for a round trip, asks just the missing voters, and names them to the cutter, which sends them its cut again (`agree/reminders.rs`).
The gap doubles after every four. Twelve rounds of operations then took 1.4 to 4.1 s.

A node that missed one member too many also counted none as absent. It then left 13 dead cutters their turns before it vouched. Now those that it had already missed stay absent. With both, the rounds took 1.1 to 3.2 s,
and 0.9 to 2.0 s where the dead are hidden sites.

**Test.** `lossy_links_stall_no_update_while_f_are_down`.

**Cost.** A new message, `Unvouched`, and a few small messages for each late voter. Small fleets, in which all collect, are unchanged.

**A failed attempt.** Reminding after a round trip in every fleet repeated five cuts a round to voters that were only slow. So the wait is the pace's whole patience unless over a third of f are absent.

**Limit.** With one in seven lost on each of two hops, one round of twelve took 6 s. From one in five, datagrams go [by TCP too](lossy-udp.md).

**Another failed attempt.** At one in seven, 2 rounds of 24 took over 5 s. With the reminders' gap doubled after twelve in place of four, none did. But at one in six, 2 of 12 then did, where none had. That is no clear gain, so it was not kept. `known_issue_very_lossy_links_stall_a_bare_quorum` shows the bug.

## The fix for overload made it far worse

At one in seven, 0.4.0's twelve rounds of operations took 1.5 to 3.7 s. After [scanners began to hold back in a stall](overload-outlasts-its-load.md), 95 of 96 took over 5 s, and the median 12 s.
Counts of messages showed that the fleet's rounds still ended. It was the polls that waited, since each needs all 27 answers.

**Fix.** Polls count as stalled only while no round ends. Sixteen rounds of operations then took 2.2 to 4.1 s.

**Test.** `links_that_lose_one_in_seven_leave_a_bare_quorum_its_polls`.

| Failed attempt | Result |
|---|---|
| Reminders begin afresh whenever a share comes | A median of 12.1 s, against 12.4 |
| Each is sent twice | 12.2 s |
| They always name the cut | 12.1 s |
| They carry the seals | 11.3 s |
| With the fix, direct asks also stay cheap while a quorum has lately answered | 1.9 to 3.7 s, but a bare quorum needed 5.6 s on average to recover from an overload, against 4.5 |
