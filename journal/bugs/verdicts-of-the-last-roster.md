# A change of the roster banned a correct voter

**Who found it.** A model tester, with real processes: seven voters and eleven followers, of which two voters were paused over each change. It took three to five changes. No release had it.

**How it showed.** A voter shunned a correct peer for ten minutes.

**Cause.** [Followers' signatures are now checked outside the core's lock](../a-voters-computing.md#what-was-kept). A voter that was about to enter a roster checked a bundle of that roster under the last one, where no signature of it is good. It entered the roster meanwhile, took the bundle in, and found forgeries.
Unpacking and hashing had not depended on the roster, and we missed that a verdict does.

**Fix.** What was done ahead names the roster of its checks, and is dropped under any other. That bundle is then unpacked and checked again, under the lock.

**Test.** `what_was_checked_under_another_roster_is_checked_again`. Its first form passed without the fix, since its two rosters had one number. The tester's script then saw no ban in 46 changes.
