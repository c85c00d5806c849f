# An interrupted way back is never undone

**Found by** a model tester, who ended `roster version 8` while it waited for a seller that was off.

**How it showed.** The repeat failed, and said not to install 0.4.1. But version 8 stayed in force, so only that message kept the old release from [erasing the seller's claims](way-back-loses-claims.md).

**Cause.** Only the run that has switched puts version 9 back, since voters may run 0.4.1 after a run that succeeded. A later run cannot tell such a run from one that never finished.

**Fix.** None yet: this is open, as `interrupted_way_back_stays`. A later run could try the undoing with the usual check that no voter is left behind.
