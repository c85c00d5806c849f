# A new key or a retirement turned past sales into give-backs in the ledger

**Found by** a model tester.

**How it showed.** After `rekey` or `retire`, 64 settled periods showed 36,162 that was sold as given back, with no mark, and `verify` passed it.

**Cause.** A bid has 0 in a period that its site has dropped, and only the list's spans tell that from a give-back. An earlier key's spans are cleared, and the ledger did not remember that a period was closed.

**Fix.** A claim's line is closed when its period is dropped, and a 0 never changes a closed line. The view that showed the drop is one of its proofs. That holds also beside sites of 0.5.0, whose new keys write the zeros again with no spans.
Where the archive did not see the old key's last list, or a give-back and a drop came between two views, the periods are marked.

The index's tables have new names. One that 0.5.0 has filled is emptied, and filled from the segments. The first attempt kept the names, and a model tester found that an archive which went back to 0.5.0 then recorded nothing. That release now finds its own tables empty, and fills them. Its accounts that rest on expired or damaged views are kept, as `partial`.

Skipping each 0 that the list calls unknown would have been simpler. But a repeat at a site of 0.5.0 makes those zeros look known, and a true give-back by its new key would have been lost, which ledgers that are already saved count.

**Test.** `release_0_5_0_finds_an_empty_index_and_what_it_fills_is_made_again`, `through_new_keys_and_retirements_each_row_is_the_sellers_own_and_none_is_marked`, `a_dropped_period_stays_as_it_was_under_a_new_key_that_keeps_its_zeros_and_not_its_spans` and `an_index_that_release_0_5_0_got_wrong_is_made_again_and_loses_nothing`.

**Cost.** The first start after the upgrade reads every segment, and records nothing meanwhile. So does the first after going back. A dropped period has one more proof.
