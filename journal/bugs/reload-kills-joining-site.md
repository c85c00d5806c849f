# A reload killed a site that waited to join

**Found by** a model tester, on real processes.

**How it showed.** SIGHUP ended the process, with no line in its log.

**Cause.** The wait came before the node caught that signal.

**Fix.** The wait catches it too.

**Test.** `a_site_that_waits_can_be_stopped_and_can_become_a_light_site`.

**Cost.** None.
