# A proof that could not be saved later replaced a newer one

A model tester read it in the code.

**How it would show.** The folder refuses `roster.proof` for one roster, and the node keeps trying. The operator copies in the proof of a later roster, which the node then reaches. The next try writes the older proof over it.

**Cause.** `Writer::prove` replaced its unsaved proof only if the folder lacked the new one.

**Fix.** It always drops the unsaved one. **Test.** `a_proof_that_could_not_be_saved_replaces_no_later_one` in `crates/node/src/roster_file.rs`. **Cost.** None.
