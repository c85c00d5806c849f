# After a long outage, a liar's cuts had slowed every cutter's vouches

A model tester found it with the lie `drain`.

**How it showed.** After 15 minutes without a quorum, with the liar dead, updates took 8.3 s.

**Cause.** Each vouch in a round makes the next wait longer, whoever cuts. The liar could have any number made.

**Fix.** [The cap on a round's vouches](idle-memory-growth.md#seals-that-were-stocked-during-an-outage) bounds that wait too. After the same outage on real processes, updates took 1.1 s.

**Test.** `voters_vouch_for_few_cuts_however_long_the_round_stays_open` and the test after it, in `crates/sim/tests/stalls/outages.rs`, heal the fleet after ten minutes. **Cost.** That of the cap.
