# An armed upgrade switched early once the clock was set right

**Found by** a model tester. A site was armed with a fast clock. The clock was corrected, and the site switched early by the old error, also after `cancel` and a second `arm`.

**Cause.** The timer turned the time into one `sleep`. A second `arm` for the same time revived the first timer.

**Fix.** The timer reads the clock at least once a second, and ends once it is no longer armed. Of several timers, the one that removes the mark switches. A refused `arm` says which time
still stands, and the folder is synced before the restart.

**Test.** `a_site_switches_once_its_clock_shows_the_time_however_that_is_set`.

**Cost.** A few short processes a second while a site is armed.
