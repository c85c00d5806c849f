# A restart after a disaster forgot that a key had equivocated

**Found by** a model, which read the code.

**How it showed.** Sites that began on empty disks showed a proven liar's slot with no mark, and took its values again, though the restart's file held the proof.

**Cause.** The reader of a salvage dropped its evidence, `roster begin` wrote none, and a merged file kept only its own.

**Fix.** `roster restart` gathers the proofs of all its files into the one that it names, and `roster begin` adds them to `data/evidence`. A proof that does not hold against a listed key is left out.

**Test.** `a_restart_after_a_disaster_keeps_the_evidence_of_any_of_its_files`.

**Cost.** None.
