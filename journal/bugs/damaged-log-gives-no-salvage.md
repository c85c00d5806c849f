# A backup of a running site gave no salvage

**Found by** a model tester. A backup copied `log` before `receipt`, with an update between. The log was whole but ended before its receipt, so it was set aside as damaged, and a restart could only be empty.

**Cause.** A damaged log gave no records at all. That is right for votes, but a salvage is checked by its signatures.

**Fix.** The intact records before the damage go into what the node keeps for a salvage (R16), which it stores at once. It still starts as on an empty disk.

**Test.** `a_log_that_is_older_than_its_receipt_is_salvaged_but_not_trusted`.

**Cost.** One more checkpoint after damage. Records after the damage, and all of them if the first is hit, stay only in `log.damaged`.
