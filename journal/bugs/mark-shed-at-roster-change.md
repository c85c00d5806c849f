# A liar shed its mark at the next change of the roster

A model tester found it with the lie `launder`.

**How it showed.** All correct nodes marked the slot before a change that touched no member, and none after it. The same key's next update was acknowledged.

**Cause.** A proof was checked under the present roster's number and that of its seq. The liar convicted itself first, with a seq of another roster, so its proof held only until the change. A node keeps only the first proof for a slot.

**Fix.** A proof is checked under every number up to the present one, so one that was ever taken holds for as long as the key is listed. Refusing such proofs instead would have voided stored evidence and saved scans.

**Test.** `a_proof_holds_under_later_rosters_whatever_its_seq`, in `crates/sim/tests/traces/proofs.rs`.

**Cost.** A false proof costs one signature check for each roster that there has been, and gets its sender banned for ten minutes.
