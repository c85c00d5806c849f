# One site's revisions stopped the recording

**Found by** a model tester.

**How it showed.** After 250 to 300 revisions of a week's bid on four lines, each wrote 20 to 50 MB, and the archive had `slow` gaps.

**Cause.** Each change rewrote the account of every period of the bid, with up to 2,048 old lines.

**Fix.** An account keeps 16 lines that have left the list, and sums of the rest. None at all was tried first, and a disaster then counted a bid twice. The index also has each site's sums for blocks of 128 periods, so that a year's totals need not read each account.

**Test.** `an_account_does_not_grow_with_the_revisions_of_a_bid`.

**Cost.** A disaster that brings back an older claim than those counts it twice, in a row that is marked.
