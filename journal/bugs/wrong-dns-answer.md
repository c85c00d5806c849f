# One wrong DNS answer erased the addresses that worked

**Found by** a model tester. After a blackout DNS gave one dead address for every name, and then fell silent. Nothing finished until it was right again.

**Cause.** Any answer replaced a name's addresses, in memory and in `data/addresses`.

**Fix.** No answer removes the address that last worked. It goes once another has worked. The file's format is the same.

**Test.** `no_answer_erases_the_address_that_worked`.

**Cost.** After each new wrong answer, the first dial goes to the wrong address, for up to 2 s.

**Dropped.** The first fix always dialled the address that had worked first. A site that had moved was then reached too late for its test of NAT, and took itself for hidden. A new answer that lacks that address now goes before it.
