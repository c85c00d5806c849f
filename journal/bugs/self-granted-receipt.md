# A liar's receipt for any amount verified

**Found by** a model tester. `verify` passed 50,000 of a pool of 1,000.

**Cause.** The check took the signer's own mark of a grant for proof.

**Fix.** It passes only a view that has room. A node gives no receipt for a repeat on any other.

**Tests.** `a_sites_own_mark_of_a_grant_proves_nothing`.

**Cost.** A receipt that 0.4.0 gave for such a repeat no longer verifies. The first call's does.
