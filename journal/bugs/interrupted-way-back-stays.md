# An interrupted way back is never undone

**Found by** a model tester, who ended `roster version 8` while it waited for a seller that was off.

**How it showed.** The repeat failed, and said not to install 0.4.1. But version 8 stayed in force, so only that message kept the old release from [erasing the seller's claims](way-back-loses-claims.md).

**Cause.** Only the run that has switched puts version 9 back, since voters may run 0.4.1 after a run that succeeded. A later run cannot tell such a run from one that never finished.

**Fix.** A later run puts version 9 back too, but only if every voter signs that it speaks that, and no guest is known to be too old. So it stops no voter that has gone over to 0.4.1. A guest that has, and is off, is left behind as by any switch.

**Tests.** `interrupted_way_back_stays`, `a_later_run_undoes_the_way_back_only_if_that_leaves_no_voter_behind`.
