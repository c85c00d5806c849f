# A proven liar went on writing

A model tester found it with the lies `equivocate` and `usurp`.

**How it showed.** Every correct node marked the slot `equivocated`, yet scans showed some 40 new values there in 10 s.

**Cause.** Only the pool and the cutter shut the slot out. A voter fetched whatever a cut named and vouched for it, so the liar, or a fellow, cut the entries itself.

**Fix.** A voter that holds the proof vouches for no new cut with an entry of that slot, and sends the cutter the proof. A correct cutter then cuts again without the entry. Seals that exist are still joined and renewed, or locks would never clear.

**Tests.** `no_voter_vouches_for_a_new_entry_of_a_proven_liar` and `a_cutter_that_lacks_the_proof_is_sent_it_and_cuts_again`, in `crates/sim/tests/traces/proofs.rs`.

**Cost.** A liar that gives its proof to only some voters can cost a round one more cut, once for each key.
