# A liar's receipt for any amount verified

**Found by** a model tester. `verify` passed 50,000 of a pool of 1,000.

**Cause.** The check took the signer's own mark of a grant for proof.

**Fix.** It passes only a view that has room, and a node signs a receipt on no other. It keeps its last receipts for repeats.

**Tests.** `a_sites_own_mark_of_a_grant_proves_nothing`, `test_a_repeat_in_a_full_pool_gets_the_first_receipt`, and with the lie `self-grant`, `a_liars_receipt_for_its_own_grant_verifies_only_if_the_pool_had_room`.

**Cost.** 0.4.0 also signed for a repeated call on a view with no room, and its `verify` added `NO ROOM`. Such a receipt is now refused, with advice to check the first call's. Every receipt of 0.4.0 that shows room still verifies.

No check can keep the others. Suppose that A is granted 600 of 1,000, B then asks for 600, and A's call is repeated. The view shows A's claim as granted and B's as asked. It shows just the same if B was granted first, has not yet saved its mark, and A lies. A liar can also sign in any release's form, so the form tells nothing.
