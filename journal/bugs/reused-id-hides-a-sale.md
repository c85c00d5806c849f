# The ledger took two bids with one id for one

**Found by** a model tester.

**How it showed.** A bid of 500 was given back whole, its site forgot the id, and the id was granted 300 while the archive was off. The ledger lacked the 300, with no mark, if the site had then restarted or given that back too. With no absence, `verify` rejected a true ledger.

**Cause.** Only a claim that held something and was not unsure counted as a new one. And the proofs lacked the views that tell the two apart.

**Fix.** Another amount, held or first claimed, makes a new line. The same amount may be the old bid, which a process took over from before its give-back had landed, so that row is marked. So is one whose spent bid may have been forgotten and made again in an absence. The views on both sides of a second use are proofs.

**Test.** `an_id_that_was_used_again_unseen_makes_a_new_claim_or_a_mark`, `reused_id_hides_a_sale`, `reused_id_is_left_out_of_ledger`, `reused_id_looks_unchanged` and `reused_id_fails_true_ledger`.

**Cost.** Up to two more proofs for a second use, and one for each spent claim in a busy period.
