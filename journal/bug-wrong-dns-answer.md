# One wrong DNS answer erased the addresses that worked

**Found by** a model tester. After a blackout DNS gave one dead address for every name, and then fell silent. Nothing finished until it was right again.

**Cause.** Any answer replaced a name's addresses, in memory and in `data/addresses`.

**Fix.** The first address of a name is the one that last worked, and no answer removes it. It goes once another has worked. The file's format is the same.

**Test.** `no_answer_erases_the_address_that_worked`.

**Cost.** The first dial to a member that has moved goes to its old address, for up to 2 s.
