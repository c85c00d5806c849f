# One kind of proof kept a node from getting the other

A model tester found it with the lies `bad-share` and `equivocate`.

**How it showed.** A node was cut off while the rest caught an equivocator. Its scans never got the mark or the evidence.

**Cause.** A recap had one set of convicted members for both kinds of proof. The node held a bad share of that liar's, so no peer sent it the equivocation. The reverse held too.

**Fix.** A recap has a set for each kind.

**Test.** `a_bad_share_keeps_no_node_from_the_proof_of_an_equivocation`, in `crates/sim/tests/traces/proofs.rs`.

**Cost.** A recap is a few bytes longer, which is part of wire version 7.
