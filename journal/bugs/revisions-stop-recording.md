# One site's revisions stopped the recording

**Found by** a model tester.

**How it showed.** After 250 to 300 revisions of a week's bid on four lines, each wrote 20 to 50 MB, and the archive had `slow` gaps.

**Cause.** Each change rewrote the account of every period of the bid, with up to 2,048 old lines.

**Fix.** An account keeps 16 lines that have left the list, and sums of the rest. None at all was tried first, and a disaster then counted a bid twice. A revision then took 50 ms whatever had gone before, and 20 a second still made gaps. So views that are committed together now write each account once.
The index also has each site's sums for blocks of 128 periods, so that a year's totals need not read each account. For 600 sites and 35,040 periods, in an index of 2.3 GB in memory, they took 0.26 to 0.29 s, and 17 s account by account.

**Test.** `an_account_does_not_grow_with_the_revisions_of_a_bid`.

**Cost.** A revision of 2,688 periods still takes about 55 ms and 4 MB of writes while the recorder keeps up. Sites that together change far more than that can still make it lag. A disaster that brings back an older claim than those counts it twice, in a row that is marked.
