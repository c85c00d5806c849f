# A repeated call dropped periods from a list that 0.4.0 filled

**Found by** a model tester. After the upgrade, repeating a granted call dropped 4 periods at a light site, and 7 at a voter. Nothing was oversold.

**Cause.** A grant makes spare room in the list, and so did the repeat of one that an earlier process had made. 0.4.0 left no such room.

**Fix.** Only the grant of a claim that this process has made tidies the list.

**Cost.** None. The next new grant still makes that room.

**Test.** `a_repeat_after_a_restart_drops_no_period`, in which a lower `--periods` makes the list too long. The case with 0.4.0 itself was not run again.
