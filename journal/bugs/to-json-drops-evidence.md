# Python's `to_json()` dropped the evidence against a liar

**Found by** a model tester. While any slot was marked `equivocated`, no proof that Python saved could be verified.

**Cause.** `Proof` had no field for the evidence, so decoding dropped it.

**Fix.** It has `equivocations`. No other field of a scan's proof was missing.

**Test.** `test_a_saved_view_keeps_all_of_its_proof`.

**Cost.** None.
