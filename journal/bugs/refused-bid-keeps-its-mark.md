# A refused bid stayed granted

**Found by** a model tester, with no fault. 0.5.0 does not have it.

**How it showed.** A lower limit, or another site's new key, came into force between a bid's mark and its answer. The first call got `unsure`, the bid counted for good, and the ledger kept 500 that nobody had sold.

**Cause.** Such a bid is [judged again](../marking-first.md#what-went-wrong-on-the-way). If the new roster showed its mark, it was judged as the repeat of an old grant, which is refused and never withdrawn.

**Fix.** No caller has heard of that mark, so a bid that no longer fits is undecided again. It then steps back and is refused as any other. Granting it was the other choice, but a lower limit must hold at once.

That made `verify` reject a true ledger, as a second model tester showed: the emptied account had no row, and so no proof of the withdrawal, while another row's proof showed the mark. Such an account now keeps a row of zeros.

**Test.** `a_saved_mark_that_a_new_roster_leaves_no_room_for_is_withdrawn_before_its_refusal`.

**Cost.** Two more writes for that refusal. A ledger counts the mark until its next view.
