# Who proposes

**The problem.** Any node may propose, but 600 rival proposers would spend their time joining each other's seals. One must speak first, and
be replaced quickly, without an election that safety or termination could come to rest on.

**Options.**

| Option | Why not, or why |
|---|---|
| Rank certificates by proposer, and have each voter drift to the successor that gets certificates (the starting design) | Voters that disagree have nothing signed to settle it. Not built |
| Voters pass every stranger's request on to the lead | One request becomes 600 at the lead. Not built |
| A `term` in the signed ballot | A certificate proves that a quorum was ready for that lead, so all follow at once, and liars alone cannot move it. Chosen |

The term orders nothing and no state is handed over: a voter serves the old lead and its successors side by side. The `leaderless` setting
turns all of this off, and the simulator runs one seed in eight that way, to show that operations finish without it.

A node that is left waiting climbs a ladder: around its head, impatience, a plea to every voter, and its own proposals. Each rung costs
more, and that is where the trouble was (`overload.md`).

**What failed.**

- A voter that had been called directly once stayed that way, because its direct share always beat its head's sum. At 100 simulated
  nodes the lead sent 37,000 messages a second. Direct calls now last only while the head leaves the voter out.
- The same direct calls arrived first, so the head's copy looked like a repeat, and the voter forgot that it had a head. Simulated scan
  p99 was 151 ms, and 52 ms once fixed.
- Voters that were impatient on a censored owner's behalf went on serving the old lead, which then beat its successor to every round. The
  victim waited up to 54 s. They now hold the old lead's calls back while a successor is calling.
- A proposer waited to hold the newest certified view. The simulator found a certificate whose view no one held, because the locks had moved
  on and its proposer had crashed. A node now proposes past a view that it has failed three times to fetch.

**Still open.** A lead that is slow but stays inside the timeout is not replaced. Timeouts follow pings, so the harm is bounded, but it is
more than twice the usual wait on a fast network.
