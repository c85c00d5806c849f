# One observer's refused entries stopped light sites' updates

**Found by** a model tester. An observer sent each voter an entry of 590 KB every 7 s, and most updates of a correct light site timed out.

**Cause.** The gateway charged the entry's length to the budget of all light sites, even when it had refused the entry.

**Fix.** A refused entry is charged nothing there, and closes its seat. Its sender has paid for the bytes in turns to be read.

**Cost.** None.

**Test.** `refused_entries_take_nothing_from_other_sites`
