# An archive's upgrade turned past sales from kept into undecided

**Found by** a model tester, in the change that makes the index of 0.5.0 again.

**How it showed.** An archive had a retention, and a site had restarted since its sale. After the upgrade, 500 kept became 500 undecided, with no mark. Deleting the index did the same.

**Cause.** The view with the grant had expired, and the later ones show the bid as unsure. The old account was put back only if its claimed and undecided amounts together were higher. By reading, going back to 0.5.0 and upgrading again also deleted the accounts and marks whose views had expired.

**Fix.** The old account is put back also if it has claimed more, and sums with no proofs count as expired. A second upgrade keeps the first one's marks, and its accounts where no view shows any. Where views that were once kept are gone, each claim that the next one does not show as granted is marked.

**Test.** `a_sale_whose_grant_has_expired_stays_kept_through_an_upgrade`, `going_back_to_release_0_5_0_and_upgrading_again_deletes_no_account` and `new_index_unsells_ledger`.

**Cost.** Those rows are `partial`. With no old index, the grant cannot be known again.
