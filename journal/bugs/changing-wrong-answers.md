# While DNS gave wrong answers that kept changing, the address that worked was never dialled

**Found by** a model tester, with a name server that answered each query with the next of 16 dead addresses.

**How it showed.** After a cut of 20 s, nothing finished, though no site had moved.

**Cause.** A changed answer comes before the address that worked, and a link forgets its misses at addresses that are no longer listed. So there was always a new one to try first.

**Fix.** When the address that a link missed has dropped out of the answer, the next dial goes to the one that worked. Also, only a dial used to show that an address works, so a member that had moved and then
dialled in, or spoke by UDP, could lose its new address to one wrong answer. Speaking from an address that the answer gives now counts, if the old one is not in it.

**Tests.** `answers_that_keep_changing_…` and `a_wrong_answer_does_not_erase_the_new_address_…` in `transport/resolver.rs`.

**Cost.** A member that moves twice in a row costs one more dial of its first address.
