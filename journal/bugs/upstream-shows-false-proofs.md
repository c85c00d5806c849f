# A voter in follower mode checked false proofs without end

**Found by** a model tester and a model reviewer, who both read it in 0.5.0.

**Cause.** The voter passed its upstream's proofs of equivocation to itself, as if they were its own. So all 256 in a message were checked, each under every roster, and no one was blamed for a false one.

**Fix.** It skips those that it has, and leaves an upstream or a sponsor at the first false one, as a guest does.

**Test.** `one_that_shows_a_false_proof_is_left_at_once`.

**Cost.** None.
