# Liars that cut first in every round left an owner out for up to 3n rounds

A model tester read it in the documents.

**How it showed.** With 16 of 49 members lying and one standing order, an update took 2.2 s with one seed and 12.6 s with another. With the usual order the liars must outrun every correct cutter.
Seed 114,621 of the simulator showed the same with no liar: a twin was the standing cutter, and could not hear one owner.

**Causes.**

- Voters insist on one slot's plea at a time, for three rounds, and only on a plea that is 16 rounds old. Nothing else made up for a cutter that never failed and always left an owner out.
- An owner pleaded for the entry that it had last signed, which could be a second old. Later updates then waited for a plea of their own.
- Any rise of its slot began the owner's pleas anew, with the one that goes to the cutter alone. A liar that let in an old entry now and then was never reported to the voters.

**Fix.** Each round has an advocate, which changes even while an order stands. If the round is settled before it has cut, it cuts for the owners that were passed over, and voters serve that cut without a place or a wait.
It first asks who holds the entries, so a liar cannot make it the only source of large values. An owner signs its newest update before it pleads, begins anew only once the entry of its first plea is in,
and pleads with all at once if it needed that last time. The two updates now take 1.2 s and 0.24 s.

**Tests.** `crates/sim/tests/left_out.rs`. A test with one censoring cutter was dropped, since it passed with no advocates too.

**Cost.** While an owner is censored in every round, the advocates' seals split ballots: the others' median rose from 110 to 176 ms. Otherwise an advocate sends one probe in a round that begins with an entry two rounds old.
No message or format changed. An advocate's cut must be sealed within its three rounds, so the bound that holds under any timing is still the slot's run.

**Ways not taken.**

- Insisting on all old pleas at once, or on each voter's most urgent. A liar can plead with only some voters, which costs a correct cutter a second cut, of values that no one else holds.
- Letting each such owner cut for itself. Serving them all lets 199 liars drip seals into one round. Serving one a round lets them crowd out the victim.
- A first try had the advocate act only on pleas. It changed nothing, since the owner never got as far as pleading with all.
