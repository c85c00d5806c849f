# `upgrade` called a site staged or armed that would not have come through the switch

**Found by** a model tester, who read it in the script. The test confirmed both.

**How it showed.** `stage` succeeded with a `node.toml` that the new program refuses. After a reboot, a refused `arm` said `it stays armed`, with no timer left.

**Cause.** `stage` read only the roster. `arm` took the file that holds the time for the timer.

**Fix.** `stage` runs `node --check-settings`. The timer holds a lock on that file.

**Test.** `a_site_does_not_pass_for_ready_with_bad_settings_or_a_dead_timer`.

**Cost.** The script needs `flock`, which comes with `setsid`. A release with no such check is staged without it.
