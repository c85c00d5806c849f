# An owner's wait was fed by its own earlier waits

**Found by** a model tester. After six updates that met outages, an owner waited 6 s before it sent a lost entry again.

**Cause.** It waited three times what its last entries took, and an entry that had to wait made the next measurement.

**Fix.** Unless [the links are full](staggered-boot-stalls.md), that wait is at most 2 s, which is the most that a measurement can be, so it cannot outgrow one. The measurements [lapse](slow-rounds-stretch-later-waits.md) too.

**Test.** `an_owner_whose_updates_met_outages_soon_repeats_a_lost_entry`: 6.06 s without the fix. Its first version waited for the acknowledgment, and passed without the fix, since the owner cut its own entry.

**Cost.** Where entries really take over 2 s, each is repeated sooner.

**Dropped.** Timing only entries that were not repeated leaves no measurement at all on a link where every entry is.
