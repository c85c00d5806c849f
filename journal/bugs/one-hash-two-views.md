# One liar hid a correct site's claims behind a view's hash

**Found by** a model tester.

**How it showed.** A site that had never written a value was granted 600 of 1,000. A liar gave a voter that was behind the true certificate, with a view that lacked those claims, and that voter granted 600 more. Its ballots then had too low a weight, and it could not read its own checkpoint, so the fleet could stay down. The same view in a salvage erased the claims in a restart.

**Cause.** A slot and its annex are hashed as one version, with a digest that stands for both. A view that has that digest in the slot, and no annex, has the same hash. The only guard was that no value has such a digest, and a slot at seq 0 needed no value.

**Fix.** `View::with_annexes`, through which every decoded view and proof goes, refuses an unwritten slot with a digest. `View::values` needs a value for every digest, whatever its seq. `Ballot::is_for` compares the weight as well as the hash. So the same trick on a written slot, which could only waste a fetch, is refused at once too. A hash that told the two kinds of digest apart would be simpler, but would void every stored certificate and saved proof.

**Test.** `lattice::hashes` in the kernel, and `cells::a_voter_that_is_behind_takes_no_view_that_hides_an_annex` in the simulator's `stalls`.

**Cost.** One more pass over the slots for each view that is decoded or adopted.
