# A liar that held two signed rivals put the choice off for ever

A model tester read it in the code, and the documents admitted it.

**How it showed.** In the simulator, with correct members' notes taking up to 50 ms and the liar's no time, the bids passed level 3,000 in 15 s and no roster was chosen.

**Cause.** Anyone could collect backing. The liar showed one rival, kept the backing for it, and showed the other. Each higher bid ended the correct campaign, and barred the commitments for the next.

**Fix.** From level 4 on, a member that has changed sides pledges only to the holder of the present term. A term is 64 rounds, and a hash picks its holder, who campaigns at once. Such members ask for rounds.
In a correct holder's term liars get no new backing, so they can disturb it only with the bids that they already have. H5's safety is untouched, since members only sign less.

**Test.** `crates/sim/tests/traces/duels.rs`.

**Cost.** A contested choice waits for a term whose holder is correct and running: at most one and a half terms on average, of about 2 s each on a near network. An uncontested one is as before.
A term is of fixed length, so it must outlast a campaign's few round trips and its wait of one patience.

**Ways not taken.** Having members wait before they change sides. On paper, a liar that times its bids keeps them split. A first version of the test let the liar read pledges that were sent to others, which no liar can.

**Since then.** A term was too long on far links, and [turns have replaced terms](rivals-and-a-liars-term.md).
