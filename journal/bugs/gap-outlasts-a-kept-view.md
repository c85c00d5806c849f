# An archive named a gap that ended before the time asked for

**Found by** a model tester, with the audit's **history** and **wide**.

**How it showed.** After a power cut, a question for the present moment got the view from before the cut at once, with an open gap. The archive had seen a new view 40 ms before that moment, and later gave that one for the same question.
In a fleet of 65,000 slots on a crowded machine, an archive was 10 to 30 s behind at times. Questions then ran into their timeout, and got the same kind of answer.

**Cause.** Questions waited until their time was on disk, but not while an outage was noted, and not beyond their timeout. Readers also took a recorder that was only slow for a gap. So a gap was a guess, to which nothing held the recorder.

**Fix.** Only the recorder declares a gap, and says how far it reaches. It keeps no view from before then. A question waits until its time is on disk or within that reach, and otherwise gets 504 `not_yet`. So do a time in the future, a sale that no kept view has reached, and the ledger of an archive that lags.
The reach stays 3 s behind the clock. With none, any view or scan that took a moment would be too old to end the gap. Giving a late view a later time was the other way, but it would put an old view at a moment when the fleet looked different.
While a gap is open, the ledger says `partial` wherever a site had not dropped the period, and its export now ends with the gaps.

**Test.** `what_is_settled_stays_so_however_late_views_and_scans_come`, `an_archive_that_lags_names_no_gap_and_refuses_what_it_may_yet_learn`. The audit's `kept-other` no longer excuses anything.

**Cost.** During an outage, a question about the present waits 3 s. One for the ledger waits for the node's next word, which takes up to a second in a quiet fleet.
