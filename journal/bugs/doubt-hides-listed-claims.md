# A site in doubt counted for less than it listed

**Found by** a model tester. A site held 600, had its rating lowered to 100 with too early a period, and was retired. A rival was granted 600 of 1,000. A proven liar had the same effect, and correct sites' receipts then failed, since their check counts its list.

**Cause.** The full rating stood in place of the listed claims.

**Fix.** A site counts for the larger of the two.

**Tests.** `no_doubt_frees_power_and_no_settling_moves_a_limit`, `a_proven_liar_counts_for_no_less_than_in_a_receipt`.

**Cost.** A receipt of 0.4.0 that had room only through this mistake no longer verifies.
